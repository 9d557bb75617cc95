// The form in which a retry record holds a Response. It omits what a retransmission of the request
// implies, because every mutation writes such a record to the log.
#pragma once

#include "model/client_messages.h"

namespace canopy {

// Appends at least one byte. Leaves `response` in an unspecified state.
void append_stored_response(ByteBuffer& output, const ClientRequest& request, Response& response);
// `request` is any attempt of the one that was passed to append_stored_response.
Response decode_stored_response(std::string_view stored, const ClientRequest& request);

}  // namespace canopy
