#include "transaction/stored_response.h"

#include "model/format1.h"
#include "model/record.h"

namespace canopy {
namespace {

// The bits of the first byte.
constexpr int kIsHandleImplied = 1;
constexpr int kIsExtensible = 2;  // Not set in format 1.

// The times of a new inode are equal, so this makes two of them one byte long. Its own inverse.
void xor_times_with_ctime(Attributes& attributes) {
  attributes.atime_ns ^= attributes.ctime_ns;
  attributes.mtime_ns ^= attributes.ctime_ns;
}

}  // namespace

void append_stored_response(ByteBuffer& output, const ClientRequest& request, Response& response) {
  const bool is_handle_implied = is_inline_file_handle(
      response.handle, response.attributes.inode_number, get_placement(request.routing_key),
      get_final_name(request.request.location.path));
  if (is_handle_implied) response.handle.clear();
  xor_times_with_ctime(response.attributes);
  append_encoded(output, kIsExtensible | (is_handle_implied ? kIsHandleImplied : 0), response);
}

Response decode_stored_response(std::string_view stored, const ClientRequest& request) {
  Decoder decoder(stored);
  const auto flags = decoder.read<uint8_t>();
  Response response =
      (flags & kIsExtensible) != 0 ? decoder.read<Response>() : format1::read_response(decoder);
  xor_times_with_ctime(response.attributes);
  if ((flags & kIsHandleImplied) != 0) {
    const std::string_view name = get_final_name(request.request.location.path);
    response.handle = encode_handle({response.attributes.inode_number,
                                     make_entry_key(get_placement(request.routing_key), name)});
  }
  return response;
}

}  // namespace canopy
