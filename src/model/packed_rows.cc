#include "model/packed_rows.h"

#include <algorithm>
#include <array>

namespace canopy {
namespace {

using BoundaryBuffer = std::array<char, kMaxKeySize>;

MemorySink emit_boundary(MemorySink sink, std::string_view boundary, std::string_view previous) {
  const bool is_repeated = boundary.data() == previous.data();  // By the next row of a map.
  const size_t prefix_size = is_repeated
                                 ? std::min(boundary.size(), previous.size())
                                 : std::ranges::mismatch(boundary, previous).in1 - boundary.begin();
  return emit_values(sink, prefix_size, boundary.substr(prefix_size));
}

std::string_view read_boundary(Decoder& decoder, std::string_view previous,
                               BoundaryBuffer& buffer) {
  const uint64_t prefix_size = decoder.read_varint();
  const auto suffix = decoder.read<std::string_view>();
  if (prefix_size > previous.size() || prefix_size + suffix.size() > buffer.size()) {
    throw DecodeError("invalid boundary in a range hint");
  }
  char* const prefix_end = write_bytes(buffer.data(), previous.substr(0, prefix_size));
  return {buffer.data(), write_bytes(prefix_end, suffix)};
}

}  // namespace

PackedRows pack_rows(const std::vector<RangeRowView>& rows) {
  // The kMaxVarintSize that this allows for the size of a boundary holds both of its sizes.
  const size_t size_bound = emit_value(SizeBoundSink{}, rows).size;
  const auto buffer = std::make_unique_for_overwrite<char[]>(size_bound);
  MemorySink sink{buffer.get()};
  std::string_view previous;
  for (const RangeRowView& row : rows) {
    sink = emit_boundary(emit_boundary(sink, row.begin, previous), row.end, row.begin);
    sink = emit_value(sink, row.ownership);
    previous = row.end;
  }
  return {std::string(buffer.get(), sink.end)};
}

void unpack_rows(const PackedRows& rows, absl::FunctionRef<void(const RangeRowView&)> visit_row) {
  BoundaryBuffer begin_buffer;
  BoundaryBuffer end_buffer;
  RangeRowView row;
  for (Decoder decoder(rows.bytes); !decoder.is_at_end();) {
    row.begin = read_boundary(decoder, row.end, begin_buffer);
    row.end = read_boundary(decoder, row.begin, end_buffer);
    decoder.read_into(row.ownership);
    visit_row(row);
  }
}

}  // namespace canopy
