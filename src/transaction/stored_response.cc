#include "transaction/stored_response.h"

#include "model/record.h"

namespace canopy {
namespace {

// The times of a new inode are equal, so this makes two of them one byte long. Its own inverse.
void xor_times_with_ctime(Attributes& attributes) {
  attributes.atime_ns ^= attributes.ctime_ns;
  attributes.mtime_ns ^= attributes.ctime_ns;
}

}  // namespace

void append_stored_response(ByteBuffer& output, const ClientRequest& request, Response& response) {
  const bool is_handle_implied = is_inline_file_handle(
      response.handle, response.attributes.inode_number, get_placement(request.anchor),
      get_final_name(request.request.location.path));
  if (is_handle_implied) response.handle.clear();
  xor_times_with_ctime(response.attributes);
  append_encoded(output, is_handle_implied, response);
}

Response decode_stored_response(std::string_view stored, const ClientRequest& request) {
  Decoder decoder(stored);
  const auto is_handle_implied = decoder.read<bool>();
  auto response = decode<Response>(decoder.get_remainder());
  xor_times_with_ctime(response.attributes);
  if (is_handle_implied) {
    const std::string_view name = get_final_name(request.request.location.path);
    response.handle = encode_handle(
        {response.attributes.inode_number, make_entry_key(get_placement(request.anchor), name)});
  }
  return response;
}

}  // namespace canopy
