// A grant is a shared lock that a shard holds on a record, present or absent, of another shard.
// The messages are idempotent and may be lost, repeated or reordered.
#pragma once

#include "transaction/transaction.h"

namespace canopy {

struct GrantRequest {
  static constexpr KeyedType kType = KeyedType::kGrantRequest;
  ShardId sharer = 0;
  Ticket ticket;
  bool is_prefetch = false;     // The key is a guess: decline if the record is absent.
  uint32_t withhold_token = 0;  // See kMaxRepeatedAnswerBytes.
};
CANOPY_EXTENSIBLE_FIELDS(GrantRequest, sharer, ticket, is_prefetch, withhold_token)

struct GrantReply {
  static constexpr PeerMessageType kType = PeerMessageType::kGrantReply;
  Ticket ticket;
  std::string_view key;
  std::optional<std::string_view> value;  // Set if the grant was issued.
  std::optional<TransactionId> blocker;   // Set if the request waits; another reply follows.
  // The receiver has not requested this grant. The issuer has chosen the ticket, so the receiver
  // may use the grant only if it has sent no release that covers the ticket.
  bool is_offer = false;
  uint32_t withhold_token = 0;  // Of the request, if the value is withheld.
};
CANOPY_EXTENSIBLE_FIELDS(GrantReply, ticket, key, value, blocker, is_offer, withhold_token)

// A hint to request a grant of `key`, which the receiver is likely to need soon.
struct GrantPrefetch {
  static constexpr PeerMessageType kType = PeerMessageType::kGrantPrefetch;
  std::string_view key;
};
CANOPY_EXTENSIBLE_FIELDS(GrantPrefetch, key)

struct Revocation {
  static constexpr PeerMessageType kType = PeerMessageType::kRevocation;
  std::string_view key;
  uint64_t ticket_number = 0;  // The release must cover it; its offer may have been lost.
};
CANOPY_EXTENSIBLE_FIELDS(Revocation, key, ticket_number)

// `sharer` will never again use a grant of this key with a ticket up to `ticket`. That stays true,
// so a late release cannot cancel a newer grant. It needs no commit: a write that used the grant
// either is lost or took effect before the release, and nobody sees it until that is decided.
struct GrantRelease {
  static constexpr KeyedType kType = KeyedType::kGrantRelease;
  ShardId sharer = 0;
  Ticket ticket;
};
CANOPY_EXTENSIBLE_FIELDS(GrantRelease, sharer, ticket)

}  // namespace canopy
