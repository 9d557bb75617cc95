/* src/transaction/grant_cache.cc and grant_issuer.cc. */

hidden byte sharer;

inline request_grant(key) {
  shards[here].last_ticket++;
  VIEW(key).fetch_ticket = shards[here].last_ticket;
  send_to_key(GRANT_REQUEST, key, here, VIEW(key).fetch_ticket)
}

inline end_fetch(key) {
  VIEW(key).fetch_ticket = 0;
  VIEW(key).fetch_blocker = NONE
}

inline handle_grant_reply(key, ticket, granted_version) {
  WHEN(VIEW(key).fetch_ticket == ticket)
    VIEW(key).cached_version = granted_version;
    end_fetch(key);
    notify_event(AWAITS_GRANT, key)
  END_WHEN
}

inline handle_grant_blocked(key, ticket, blocker) {
  WHEN(VIEW(key).fetch_ticket == ticket)
    WHEN(blocker < VIEW(key).fetch_blocker) VIEW(key).fetch_blocker = blocker END_WHEN;
    notify_event(AWAITS_GRANT, key)
  END_WHEN
}

inline handle_grant_offer(key, ticket, granted_version) {
#ifndef NO_OFFER_DISCARD
  WHEN(ticket > shards[here].released_ticket && VIEW(key).cached_version == NONE)
#else
  WHEN(VIEW(key).cached_version == NONE)
#endif
    shards[here].last_ticket = MAX(shards[here].last_ticket, ticket);
    VIEW(key).cached_version = granted_version;
    end_fetch(key);
    notify_event(AWAITS_GRANT, key)
  END_WHEN
}

/* The issuer's clock gives `ticket`, so it may be below or above the receiver's own tickets. */
inline offer_grant(key, receiver, ticket) {
  records[key].sharers = records[key].sharers | BIT(receiver);
  records[key].tickets[receiver] = ticket;
  send_message(GRANT_OFFER, receiver, key, 0, ticket, records[key].version)
}

inline handle_revocation(key, covered_ticket) {
  shards[here].last_ticket = MAX(shards[here].last_ticket, covered_ticket);
  shards[here].last_ticket++;
  WHEN(OFFER_COUNT > 0) shards[here].released_ticket = shards[here].last_ticket END_WHEN;
  send_to_key(GRANT_RELEASE, key, here, shards[here].last_ticket);
#ifndef NO_TICKET_RENEWAL
  WHEN(VIEW(key).fetch_ticket != 0) request_grant(key) END_WHEN;
#endif
  VIEW(key).cached_version = NONE
}

/* Omits a reply that the requester is certain to discard, which saves states. */
inline send_grant_reply(reply_type, key, requester, ticket, content) {
  WHEN(shards[requester].views[key].fetch_ticket == ticket)
    send_message(reply_type, requester, key, 0, ticket, content)
  END_WHEN
}

inline handle_grant_request(key, requester, ticket) {
  if
  :: records[key].holder != NONE ->
    records[key].blocked_tickets[requester] = MAX(records[key].blocked_tickets[requester], ticket);
    send_grant_reply(GRANT_BLOCKED, key, requester, ticket, records[key].holder)
  :: else ->
    records[key].sharers = records[key].sharers | BIT(requester);
    records[key].tickets[requester] = MAX(records[key].tickets[requester], ticket);
    send_grant_reply(GRANT_REPLY, key, requester, ticket, records[key].version)
  fi
}

inline route_blocked_requests(key) {
  FOR_EACH(sharer, SHARD_COUNT)
    WHEN(records[key].blocked_tickets[sharer] != 0)
      send_to_key(GRANT_REQUEST, key, sharer, records[key].blocked_tickets[sharer]);
      records[key].blocked_tickets[sharer] = 0
    END_WHEN
  END_FOR
}

#ifdef NO_RELEASE_TICKET
#define COVERS(release_ticket, grant_ticket) true
#else
#define COVERS(release_ticket, grant_ticket) (grant_ticket <= release_ticket)
#endif

inline handle_grant_release(key, releaser, ticket) {
  WHEN(CONTAINS(records[key].sharers, releaser) && COVERS(ticket, records[key].tickets[releaser]))
    records[key].sharers = records[key].sharers & ~BIT(releaser);
    records[key].tickets[releaser] = 0;
    WHEN(records[key].sharers == 0 || CONTAINS(shards[here].unresponsive_shards, releaser))
      notify_event(AWAITS_RELEASE, key)
    END_WHEN
  END_WHEN;
  shards[here].unresponsive_shards = shards[here].unresponsive_shards & ~BIT(releaser)
}

inline send_revocations(key, recipients) {
  FOR_EACH(sharer, SHARD_COUNT)
    WHEN(CONTAINS(recipients, sharer))
      send_message(REVOCATION, sharer, key, 0, (OFFER_COUNT > 0) * records[key].tickets[sharer], 0)
    END_WHEN
  END_FOR
}
