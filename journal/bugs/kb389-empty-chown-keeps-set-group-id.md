# KB389: an empty chown keeps the set-group-ID bit

**Found by** an independent test, run by a model.

**Symptom.** For the mode 2666, `chown(-1, -1)` by a non-member of the group keeps the bit, and a non-owner gets 0 instead of `EPERM`. It also occurs at 82861be.

**Cause**, from reading the code: the handling of a SETATTR without fields in `attribute_handlers.cc`.

**Fix.** That SETATTR now applies the rule of a `chown` that changes an ID.

**Test.** `empty_chown_keeps_set_group_id.py`.
