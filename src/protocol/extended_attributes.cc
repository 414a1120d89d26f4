#include "protocol/extended_attributes.h"

#include <algorithm>

#include "base/text.h"
#include "protocol/limits.h"

namespace capfs {

Result<void> validate_extended_attribute_name(std::string_view name) {
  if (!name.starts_with("user.") && !name.starts_with("trusted.") &&
      !name.starts_with("security.")) {
    return make_error(ErrorCode::kNotSupported, "attribute name=\"{}\" has an unknown namespace",
                      escape_bytes(name.substr(0, kMaxNameLength)));
  }
  if (name.size() > kMaxNameLength || name.find('.') + 1 == name.size() ||
      name.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "attribute name=\"{}\" with length={} is invalid",
                      escape_bytes(name.substr(0, kMaxNameLength)), name.size());
  }
  return {};
}

const proto::ExtendedAttribute* find_extended_attribute(const proto::Attributes& inode,
                                                        std::string_view name) {
  const auto& attributes = inode.extended_attributes();
  const auto position = std::ranges::find(attributes, name, &proto::ExtendedAttribute::name);
  return position == attributes.end() ? nullptr : &*position;
}

Result<void> change_extended_attribute(const proto::ExtendedAttributeChange& change,
                                       proto::Attributes& inode) {
  CAPFS_RETURN_IF_ERROR(validate_extended_attribute_name(change.name()));
  auto& attributes = *inode.mutable_extended_attributes();
  const auto position =
      std::ranges::find(attributes, change.name(), &proto::ExtendedAttribute::name);
  const bool is_present = position != attributes.end();
  if (is_present ? change.must_be_absent() : change.must_be_present()) {
    return make_error(is_present ? ErrorCode::kAlreadyExists : ErrorCode::kNoAttribute,
                      "attribute name=\"{}\" of inode_id={} {}", escape_bytes(change.name()),
                      inode.inode_id(), is_present ? "already exists" : "does not exist");
  }
  if (is_present) attributes.erase(position);
  if (!change.has_value()) return {};

  proto::ExtendedAttribute& added = *attributes.Add();
  added.set_name(change.name());
  added.set_value(change.value());
  size_t byte_count = 0;
  for (const proto::ExtendedAttribute& attribute : attributes) {
    byte_count += attribute.name().size() + attribute.value().size();
  }
  if (byte_count <= kMaxExtendedAttributeBytes) return {};
  return make_error(ErrorCode::kNoSpace,
                    "the attributes of inode_id={} would have byte_count={}, above the limit of {}",
                    inode.inode_id(), byte_count, kMaxExtendedAttributeBytes);
}

}  // namespace capfs
