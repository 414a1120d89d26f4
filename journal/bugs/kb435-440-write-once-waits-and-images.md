# KB435 to KB440: waits for write-once files, mounted images, and the creation token

**Found by** an independent test at c900498, run by a model.

| Bug | Symptom and cause | Fix |
|---|---|---|
| KB435 | 1,024 opens that waited for creators took all request slots of their session, so every other call hung | They get half of the slots. Further opens poll the attributes once a second, until the file is closed or a slot is free |
| KB436 | A truncation waited behind such an open, because an inode has one request for bits at a time | The client refuses it, as the shard would |
| KB437 | A file from `mknod` or a read-only create was reported as closed only after the write-back delay | It is reported at once |
| KB438 | A truncation to the current size raised `data_version`, which fails a mounted image | It keeps the version. Old commands still raise it |
| KB439 | An EROFS image below 16 MiB that was written through a mapping was mounted without a READ of its superblock, so its version was not pinned | A write-back of the superblock counts too, and root's opens of a file with writable pages are inspected |
| KB440 | `status` was healthy while every mount waited for the creation token | The root shard looks for the token when it is asked for statistics before its first session |

A plain limit on the waiting opens was rejected for KB435: it would block the opens of files that are already closed.
**Limit.** A polling open of a file whose creator has died waits for a free slot.

**Tests.** `write_once_readers_block_mount.py`, `write_once_reader_blocks_truncation.py`, `write_once_file_without_writer_blocks_reader.py`, `truncation_to_same_size_fails_mounted_image.py`,
`*image_written_through_mapping_mixes_versions.py`, `status_is_healthy_without_creation_token.py`.
