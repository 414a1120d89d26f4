# KB344: du understated small files

**Symptom.** A file of 400 bytes counted 512 and a directory 0, so `mkfs.ext4 -d` failed on an image that a script had sized from `du`.

**Fix.** `st_blocks` is rounded up to 4 KiB, and a directory counts 4 KiB. The stored `allocated_bytes`, and so `capfs usage`, stay exact.

**Test.** `image_size_from_du.py`.
