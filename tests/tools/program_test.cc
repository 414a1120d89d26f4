// Unmodified programs, each across two mounts of a sharded cluster.

#include <sys/xattr.h>

#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

class ProgramTest : public AcceptanceTest {
 public:
  std::vector<std::string> get_cluster_options() const override { return {"--shards=4"}; }

  // Runs `script` in a local directory, with the mounts in $FIRST and $SECOND. It stops at the
  // first failed command. `generate_sources DIRECTORY` writes a C program that prints 210.
  void run_script(const std::string& script) const {
    const std::string prologue = R"script(
        FIRST=$1 SECOND=$2
        mkdir "$3" && cd "$3"
        export HOME=$3
        generate_sources() {
          mkdir -p "$1/src"
          echo '#include <stdio.h>
                int sum;
                int main(void) { return printf("%d\n", sum) < 0; }' >"$1/src/main.c"
          for index in $(seq 20); do
            echo "extern int sum;
                  __attribute__((constructor)) static void add(void) { sum += $index; }" \
              >"$1/src/part$index.c"
          done
          echo 'program: $(patsubst %.c,%.o,$(wildcard src/*.c)); $(CC) -o $@ $^' >"$1/Makefile"
        }
    )script";
    EXPECT_OK(run_program({"bash", "-euxo", "pipefail", "-c", prologue + script, "script",
                           cluster.get_mount_path(0), cluster.get_mount_path(1),
                           cluster.get_temporary_directory() / "local"})
                  .check_success());
  }
};

TEST_F(ProgramTest, GitClonesCollectsAndChecks) {
  run_script(R"script(
      git config --global user.name test
      git config --global user.email test@example.invalid
      generate_sources "$FIRST/origin"
      git -C "$FIRST/origin" init -q
      for index in 1 2 3; do
        head -c 1500000 /dev/urandom >"$FIRST/origin/blob"
        git -C "$FIRST/origin" add -A
        git -C "$FIRST/origin" commit -qm "commit $index"
      done
      git clone -q "$SECOND/origin" "$SECOND/clone"
      git -C "$FIRST/clone" gc -q --aggressive --prune=now
      git -C "$SECOND/clone" fsck --full --strict
      test -z "$(git -C "$FIRST/clone" status --porcelain)"
      cmp "$FIRST/origin/blob" "$FIRST/clone/blob"
  )script");
}

TEST_F(ProgramTest, ParallelBuildRunsFromAnotherMount) {
  run_script(R"script(
      generate_sources "$FIRST/project"
      make -sj8 -C "$FIRST/project" CC=gcc
      test "$("$SECOND/project/program")" = 210
      make -q -C "$SECOND/project"
      sed -i 's/+= 20/+= 30/' "$SECOND/project/src/part20.c"
      make -sj8 -C "$FIRST/project" CC=gcc
      test "$("$SECOND/project/program")" = 220
  )script");
}

TEST_F(ProgramTest, CcacheHitsFromAnotherMount) {
  run_script(R"script(
      generate_sources project
      CCACHE_DIR=$FIRST/cache make -sj8 -C project CC='ccache gcc'
      rm project/program project/src/*.o
      export CCACHE_DIR=$SECOND/cache
      ccache --zero-stats
      make -sj8 -C project CC='ccache gcc'
      test "$(project/program)" = 210
      test "$(ccache --print-stats | awk '/_cache_hit/ { sum += $2 } END { print sum }')" = 21
  )script");
}

TEST_F(ProgramTest, TarKeepsHoles) {
  run_script(R"script(
      head -c 70001 /dev/urandom >data
      for path in expected "$FIRST/sparse"; do
        truncate -s 200M "$path"
        dd if=data of="$path" bs=1M seek=100 conv=notrunc status=none
      done
      tar --sparse -C "$SECOND" -cf "$SECOND/archive.tar" sparse
      test "$(stat -c %s "$FIRST/archive.tar")" -lt 200000
      mkdir "$FIRST/output"
      tar -C "$FIRST/output" -xf "$FIRST/archive.tar"
      test "$(stat -c %b "$SECOND/output/sparse")" -lt 400
      cmp expected "$SECOND/output/sparse"
  )script");
}

TEST_F(ProgramTest, SecondRsyncCopiesNothing) {
  run_script(R"script(
      generate_sources source
      head -c 3000000 /dev/urandom >source/blob
      ln source/blob source/hard-link
      ln -s src/main.c source/symbolic-link
      mkfifo source/fifo
      chmod 750 source/src
      find source -exec touch -h -d '2020-02-03 04:05:06.123456789' {} +
      rsync -aH source/ "$FIRST/copy/"
      for mount in "$SECOND" "$FIRST"; do
        test -z "$(rsync -aH --checksum --modify-window=-1 --itemize-changes source/ "$mount/copy/")"
      done
  )script");
}

TEST_F(ProgramTest, SqliteSerializesWritersOnTwoMounts) {
  run_script(R"script(
      mkdir "$FIRST/job"
      sqlite3 "$FIRST/job/database" 'CREATE TABLE rows(number INTEGER, padding BLOB)'
      insert_rows() {
        for index in $(seq 40); do
          echo 'BEGIN IMMEDIATE; INSERT INTO rows SELECT count(*), randomblob(3000) FROM rows; COMMIT;'
        done | sqlite3 -bail -cmd '.timeout 200000' "$1/job/database"
      }
      insert_rows "$FIRST" &
      insert_rows "$SECOND"
      wait $!
      test "$(sqlite3 "$FIRST/job/database" 'PRAGMA integrity_check')" = ok
      test "$(sqlite3 "$SECOND/job/database" 'SELECT count(DISTINCT number) FROM rows')" = 80
  )script");
}

TEST_F(ProgramTest, SqliteWriteAheadLogServesSeveralProcessesOfOneMount) {
  run_script(R"script(
      sqlite3 "$FIRST/database" 'PRAGMA journal_mode=wal; CREATE TABLE rows(number, padding)'
      for index in $(seq 100); do
        echo 'BEGIN IMMEDIATE; INSERT INTO rows SELECT count(*), randomblob(3000) FROM rows; COMMIT;'
      done >statements
      seq 3 | xargs -P3 -I{} sqlite3 -bail -cmd '.timeout 200000' "$FIRST/database" '.read statements'
      test "$(sqlite3 "$SECOND/database" 'PRAGMA integrity_check')" = ok
      test "$(sqlite3 "$SECOND/database" 'SELECT count(DISTINCT number) FROM rows')" = 300
  )script");
}

TEST_F(ProgramTest, LmdbSerializesWritersOfOneMount) {
  run_script(R"script(
      mkdir "$FIRST/database"
      seq 2 | mdb_load -T "$FIRST/database"
      for writer in 1 2 3; do seq -f "$writer-%g" 4000 >"records-$writer"; done
      seq 3 | xargs -P3 -I{} timeout 200 mdb_load -T -f records-{} "$FIRST/database"
      mdb_stat "$SECOND/database" | grep 'Entries: 6001$'
  )script");
}

TEST_F(ProgramTest, CopyOfGrowingLogIsAPrefixWithAllEarlierAppends) {
  run_script(R"script(
      seq 100000 >"$FIRST/log"
      for index in $(seq 200); do echo "$index"; sleep 0.005; done >>"$FIRST/log" &
      for index in $(seq 30); do
        min_size=$(stat -c %s "$FIRST/log")
        cp "$SECOND/log" copy
        test "$(stat -c %s copy)" -ge "$min_size"
        cmp -n "$(stat -c %s copy)" copy "$FIRST/log"
      done
      wait $!
  )script");
}

TEST_F(ProgramTest, BindMountsFollowChangesInMountNamespace) {
  if (geteuid() != 0) GTEST_SKIP() << "bind mounts need root";
  run_script(R"script(
      export FIRST SECOND
      mkdir "$FIRST/job" volume
      echo old | tee "$FIRST/job/file" "$FIRST/job/covered" single
      echo local >cover
      unshare --mount --pid --fork sh -exc '
        mount --bind "$SECOND/job" volume
        mount --bind "$SECOND/job/file" single
        mount --bind cover volume/covered
        for content in "a longer line" short; do
          echo "$content" | tee "$FIRST/job/file" "$FIRST/job/covered"
          test "$(cat single)" = "$content"
          test "$(cat volume/file)" = "$content"
          test "$(cat volume/covered)" = local
        done
        echo appended >>single'
      test "$(xargs <"$FIRST/job/file")" = 'short appended'
  )script");
}

TEST_F(ProgramTest, TailFollowsALogOfAnotherMount) {
  run_script(R"script(
      : >"$FIRST/log"
      for index in $(seq 100); do echo "$index"; sleep 0.01; done >>"$FIRST/log" &
      tail -n +1 -f -s 0.02 --pid=$! "$SECOND/log" >output
      seq 100 | cmp - output
  )script");
}

TEST_F(ProgramTest, FioVerifiesOnAnotherMount) {
  run_script(R"script(
      for engine in psync mmap libaio; do
        options=(--name=$engine --ioengine=$engine --size=8M --rw=randwrite --bsrange=4k-128k
                 --verify=crc32c --verify_fatal=1 --output=$engine.log)
        [[ $engine != libaio ]] || options+=(--direct=1 --iodepth=8)
        fio "${options[@]}" --directory="$FIRST"
        fio "${options[@]}" --directory="$SECOND" --verify_only
      done
  )script");
}

TEST_F(ProgramTest, WritableLoopMountIsTrimmedAndChecked) {
  if (geteuid() != 0) GTEST_SKIP() << "loop mounts need root";
  const ScopedMountPoint mount_point(cluster.get_temporary_directory() / "loop");
  run_script(R"script(
      head -c 5M /dev/urandom >kept
      mkfs.ext4 -q "$FIRST/image" 128M
      mount -o loop "$FIRST/image" ../loop
      cp kept ../loop
      head -c 32M /dev/urandom >../loop/removed
      sync -f ../loop
      test "$(du -m "$SECOND/image" | cut -f1)" -ge 37
      rm ../loop/removed
      sync -f ../loop
      fstrim ../loop
      umount ../loop
      e2fsck -fn "$SECOND/image"
      test "$(du -m "$SECOND/image" | cut -f1)" -lt 20
      mount -o loop,ro "$SECOND/image" ../loop
      cmp kept ../loop/kept
      umount ../loop
  )script");
}

TEST_F(ProgramTest, OverlayUsesLowerLayersOfAnotherMount) {
  if (geteuid() != 0) GTEST_SKIP() << "overlay mounts need root";
  const ScopedMountPoint merged(cluster.get_temporary_directory() / "merged");
  const ScopedMountPoint upper(cluster.get_temporary_directory() / "upper");
  std::filesystem::create_directories(get_path(0, "top/opaque"));
  ASSERT_EQ(
      get_errno(setxattr(get_path(0, "top/opaque").c_str(), "trusted.overlay.opaque", "y", 1, 0)),
      0);
  run_script(R"script(
      generate_sources "$FIRST/base"
      mkdir "$FIRST/base/opaque"
      touch "$FIRST/base/opaque/hidden" "$FIRST/base/removed"
      echo lower >"$FIRST/base/file"
      mknod "$FIRST/top/removed" c 0 0
      mount -t tmpfs tmpfs ../upper
      mkdir ../upper/data ../upper/work
      mount -t overlay overlay ../merged \
        -o "lowerdir=$SECOND/top:$SECOND/base,upperdir=../upper/data,workdir=../upper/work"
      test ! -e ../merged/opaque/hidden
      test ! -e ../merged/removed
      echo upper >>../merged/file
      test "$(xargs <../merged/file)" = 'lower upper'
      test "$(cat "$FIRST/base/file")" = lower
      make -sj8 -C ../merged CC=gcc
      test "$(../merged/program)" = 210
      umount ../merged
  )script");
}

TEST_F(ProgramTest, NameThatIsReplacedByRenameAlwaysOpensOneWholeVersion) {
  constexpr int kVersionCount = 150;
  const auto make_version = [](int version) {
    return std::string(1 + (version * 7919 % 200'000), static_cast<char>(version));
  };
  for (const char* name : {"staging", "published"}) {
    std::filesystem::create_directory(get_path(0, name));
  }
  const std::string path = "published/file";
  write_file(get_path(0, path), make_version(0));
  std::atomic<int> published_version = 0;
  const auto read_versions = [&](size_t client_index) {
    for (int minimum_version = 0; minimum_version < kVersionCount;) {
      minimum_version = published_version;
      const ReadOutcome content = read_file(get_path(client_index, path));
      ASSERT_TRUE(content && !content->empty()) << "errno=" << (content ? 0 : content.error());
      const int version = static_cast<uint8_t>(content->front());
      ASSERT_GE(version, minimum_version);
      ASSERT_TRUE(has_content(content, make_version(version)));
    }
  };
  std::vector<std::future<void>> readers;
  for (const size_t client_index : {0, 1, 1}) {
    readers.push_back(start_thread([&, client_index] { read_versions(client_index); }));
  }
  for (int version = 1; version <= kVersionCount; ++version) {
    const std::string source = get_path(0, version % 2 == 0 ? "staging/next" : "published/next");
    write_file(source, make_version(version));
    EXPECT_EQ(get_errno(rename(source.c_str(), get_path(0, path).c_str())), 0);
    published_version = version;
  }
}

}  // namespace
}  // namespace capfs
