# The time of CI

**Problem.** `.ci/run` took 42 to 50 minutes on 32 cores. Its phases ran in series, and most tests of real clusters only wait.

| Change | Effect |
|---|---|
| One scheduler for tests, scripts, sanitizer builds and lint, with five eighths of the cores reserved for real clusters | 25.1 minutes with empty caches, at 82861be |
| ccache with paths relative to the checkout | A second checkout compiles only what differs |
| clang-tidy 22 in place of 19. It does not match declarations of system headers | 16.4 to 7.5 s and 19.3 to 9.7 s for two sources; 55 CPU-minutes for all |
| Skipping a source whose inputs have passed clang-tidy before | Only changed sources cost time on a warm machine |

## Not taken

- **Fewer clang-tidy checks.** Its profile is flat: no check has a tenth of the time.
- **The object file as the key of the lint cache.** It does not change with comments or with unused inline functions, which clang-tidy checks.
- **Precompiled headers.** Not built. Clang stores absolute paths in them, so an entry that ccache shares between checkouts names the files of another one.
  Keeping them out of the cache would give up the shared objects, which gain more after the first build.
- **Running the `# Serial` scripts beside others.** They measure the invalidation against a lease on otherwise idle cores. They take about 400 s, and are the largest item that is left.
