# KB184: an open that waited during the removal of its file got `EIO` on full servers

Found by an independent test of the fixes, run by a model. A reader opened a file while a rename replaced it, and the flush
discarded the old file's buffered write.

**Cause.** A handle was counted only after the open had waited for the suspended bits.

**Fix.** It is counted from the start of the open.

**Cost.** Such an open keeps the writes buffered, and waits for space. An `O_PATH` descriptor is still no handle: an open through
it after the discard reads `EIO`.

**Tests.** `reader_of_replaced_file_gets_eio.py`.
