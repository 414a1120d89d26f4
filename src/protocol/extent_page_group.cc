#include "protocol/extent_page_group.h"

#include "protocol/block_codec.h"

namespace capfs {

static_assert(2 * kPagesPerGroup * kMaxGroupedPageBytes <= kMaxChunkSize);

proto::EncodedPageGroup encode_page_group(const proto::ExtentPageGroup& group) {
  proto::EncodedPageGroup encoded;
  if (group.entries().empty()) return encoded;
  const Buffer plain = Buffer::copy_from(group.SerializeAsString());
  const EncodedBlocks blocks = encode_blocks(plain, Compression::kZstd);
  encoded.set_plain_size(plain.size());
  encoded.mutable_block_sizes()->Assign(blocks.sizes.begin(), blocks.sizes.end());
  encoded.set_blocks(blocks.bytes.data(), blocks.bytes.size());
  return encoded;
}

Result<proto::ExtentPageGroup> decode_page_group(const proto::EncodedPageGroup& encoded) {
  proto::ExtentPageGroup group;
  if (encoded.plain_size() == 0) return group;
  const EncodedBlocks blocks{{encoded.block_sizes().begin(), encoded.block_sizes().end()},
                             Buffer::copy_from(encoded.blocks())};
  CAPFS_ASSIGN_OR_RETURN(const Buffer plain, decode_blocks(blocks, encoded.plain_size()));
  if (group.ParseFromArray(plain.data(), static_cast<int>(plain.size()))) return group;
  return make_error(ErrorCode::kCorrupt, "cannot parse a page group of plain_size={}",
                    plain.size());
}

}  // namespace capfs
