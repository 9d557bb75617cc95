#include "client/slice_reader.h"

namespace canopy {

SliceReader::SliceReader(std::string_view value) : result_(decode<SliceResult>(value)) {
  std::vector<uint32_t> depths = {0};
  for (const SliceDirectory& directory : result_.directories) {
    if (directory.parent_index >= depths.size() || depths[directory.parent_index] >= kMaxSliceDepth)
      throw DecodeError("a directory of a slice has an invalid parent_index");
    depths.push_back(depths[directory.parent_index] + 1);
  }
}

const SliceDirectory& SliceReader::get_directory(uint64_t index) const {
  if (index == 0 || index > result_.directories.size())
    throw DecodeError("a slice has the invalid directory index " + std::to_string(index));
  return result_.directories[index - 1];
}

void SliceReader::append_relative_path(uint64_t index, std::string& path) const {
  if (index == 0) return;
  const SliceDirectory& directory = get_directory(index);
  append_relative_path(directory.parent_index, path);
  path.append(directory.name).push_back('/');
}

void SliceReader::visit_matches(
    bool has_attributes,
    absl::FunctionRef<void(const SliceMatch&, const Attributes&)> visit) const {
  SliceMatch match;
  Attributes attributes;
  for (Decoder decoder(result_.matches); !decoder.is_at_end();) {
    decoder.read_into(match);
    attributes.inode_number = match.inode_number;
    attributes.mode = uint32_t{match.type} << 12;
    if (has_attributes) copy_match_attributes(decoder.read<MatchAttributes>(), attributes);
    visit(match, attributes);
  }
}

}  // namespace canopy
