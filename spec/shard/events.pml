/* The environment: each step picks one event, and then runs the tasks that the event made ready.
 * The including file defines the inline define_scenario. */
#include "grants.pml"
#include "retries.pml"
#include "driver.pml"
#include "migration.pml"

byte move_count, failover_count, retry_count, expiry_count, offer_count, grant_fault_count;
/* The nondeterministic parameters of one step; 0 between steps. */
byte chosen, chosen_key, chosen_peer;
bool chosen_failure;

hidden byte message_type, message_key, message_generation, first_argument, second_argument;
hidden byte fields[6];
hidden byte outer, inner, total;

#define CHOOSE(variable, count) select (variable : 0 .. ((count) - 1)); skip
#define CHOSEN_VIEW shards[chosen].views[chosen_key]
#define PEER_VIEW shards[chosen_peer].views[chosen_key]
#define IS_KEYED(type) \
  (type == TASK || type == UNLOCK || type == COMPLETION || type == GRANT_REQUEST || \
   type == GRANT_RELEASE)
#define IS_GRANT_MESSAGE(type) \
  (type != TASK && type != UNLOCK && type != COMPLETION && type != HANDOFF)

/* Removes the message at index `chosen`. */
inline take_message() {
  total = len(network);
  FOR_EACH(outer, total)
    if
    :: outer == chosen ->
      network ? message_type, here, message_key, message_generation, first_argument, second_argument
    :: else ->
      network ? fields[0], fields[1], fields[2], fields[3], fields[4], fields[5];
      network ! fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]
    fi
  END_FOR
}

inline restore_message() {
  send_message(message_type, here, message_key, message_generation, first_argument, second_argument)
}

/* KeyRouter::route_message and Shard::Components::handle_peer_message. */
inline handle_message() {
  if
  :: IS_KEYED(message_type) && !OWNS(message_key) ->
    if
#ifndef NO_GENERATION_CHECK
    :: VIEW(message_key).generation <= message_generation ->
      held_messages !! message_type, here, message_key, 0, first_argument, second_argument
#endif
    :: true -> send_to_key(message_type, message_key, first_argument, second_argument)
    fi
  :: message_type == TASK ->
    tasks[first_argument].status = READY;
    tasks[first_argument].shard = here
  :: message_type == UNLOCK -> handle_unlock(message_key, first_argument, second_argument)
  :: message_type == COMPLETION -> handle_completion(message_key, first_argument, second_argument)
  :: message_type == GRANT_REQUEST ->
    handle_grant_request(message_key, first_argument, second_argument)
  :: message_type == GRANT_RELEASE ->
    handle_grant_release(message_key, first_argument, second_argument)
  :: message_type == GRANT_REPLY -> handle_grant_reply(message_key, first_argument, second_argument)
  :: message_type == GRANT_BLOCKED ->
    handle_grant_blocked(message_key, first_argument, second_argument)
  :: message_type == GRANT_OFFER -> handle_grant_offer(message_key, first_argument, second_argument)
  :: message_type == REVOCATION -> handle_revocation(message_key, first_argument)
  :: message_type == HANDOFF ->
    import_key(message_key, message_generation);
    do
    :: held_messages ?? [_, eval(here), eval(message_key), _, _, _] ->
      held_messages ?? fields[0], eval(here), eval(message_key), _, fields[4], fields[5];
      send_to_key(fields[0], message_key, fields[4], fields[5])
    :: else -> break
    od
  fi;
  skip
}

/* The client's location cache is never updated. */
inline send_attempt(task_index, request_index) {
  tasks[task_index].request = request_index;
  tasks[task_index].status = IN_TRANSIT;
  requests[request_index].latest_task = task_index;
  requests[request_index].reply = 0;
  requests[request_index].unanswered_count++;
  inner = requests[request_index].routing_key;
  send_message(TASK, INITIAL_OWNER(inner), inner, 1, task_index, 0)
}

/* A request stream is reused only after every attempt of its request has been answered. */
#define FOLLOWS_IN_REQUEST_STREAM(index) \
  (index > 0 && index < REQUEST_COUNT && requests[index].request_stream == requests[index - 1].request_stream)
#define IS_SENT(index) (requests[index].latest_task != NONE)
#ifdef NO_REQUEST_STREAM_RETIREMENT
#define IS_REQUEST_STREAM_REUSABLE(index) true
#else
#define IS_REQUEST_STREAM_REUSABLE(index) (requests[index].unanswered_count == 0)
#endif
#define CAN_START(index) \
  (!IS_SENT(index) && requests[index - 1].reply != 0 && IS_REQUEST_STREAM_REUSABLE(index - 1))
#define CAN_RETRY(index) (IS_SENT(index) && !(FOLLOWS_IN_REQUEST_STREAM(index + 1) && IS_SENT(index + 1)))

/* Parked tasks run again. The others are lost, as if their client had given up. */
inline fail_over() {
  shards[here].unresponsive_shards = 0;
#ifdef NO_TICKET_EPOCH
  shards[here].last_ticket = 0;
#endif
  FOR_EACH(outer, KEY_COUNT)
    VIEW(outer).cached_version = NONE;
    end_fetch(outer);
    WHEN(OWNS(outer))
      FOR_EACH(inner, SHARD_COUNT) records[outer].blocked_tickets[inner] = 0 END_FOR
    END_WHEN
  END_FOR;
  FOR_EACH(outer, TASK_COUNT)
    WHEN(tasks[outer].shard == here)
      tasks[outer].has_sent_revocations = false;
      if
#ifndef NO_PARKING
      :: IS_DURABLE(outer) -> tasks[outer].status = READY
#endif
      :: true ->
        tasks[outer].status = 0;
        tasks[outer].shard = NONE
      fi
    END_WHEN
  END_FOR
}

/* The retransmission timers of grant requests and revocations. */
inline run_timers() {
  FOR_EACH(here, SHARD_COUNT)
    FOR_EACH(outer, KEY_COUNT)
      WHEN(VIEW(outer).fetch_ticket != 0)
        send_to_key(GRANT_REQUEST, outer, here, VIEW(outer).fetch_ticket)
      END_WHEN
    END_FOR
  END_FOR;
  total = len(network);
  FOR_EACH(outer, TASK_COUNT)
    WHEN(tasks[outer].status == AWAITS_RELEASE)
      tasks[outer].status = READY;
      tasks[outer].has_sent_revocations = false;
      total++
    END_WHEN
  END_FOR;
  WHEN(total == 0) check_final_state(); is_finished = true END_WHEN
}

inline check_final_state() {
  FOR_EACH(outer, TASK_COUNT) CHECK(everything_finishes, tasks[outer].status == 0) END_FOR;
  CHECK(everything_finishes, len(held_messages) == 0);
  FOR_EACH(outer, KEY_COUNT)
    CHECK(everything_finishes, records[outer].holder == NONE &&
                               records[outer].version == records[outer].decided_version)
  END_FOR;
  FOR_EACH(outer, SHARD_COUNT)
    FOR_EACH(inner, REQUEST_STREAM_COUNT)
      CHECK(everything_finishes, retry_tables[outer].request_streams[inner].result != PENDING)
    END_FOR
  END_FOR
}

inline check_invariants() {
  FOR_EACH(outer, REQUEST_COUNT)
    CHECK(reply_is_true, requests[outer].reply == 0 ||
                         (requests[outer].reply == SUCCEEDED) == requests[outer].has_taken_effect)
  END_FOR;
  FOR_EACH(outer, KEY_COUNT)
    total = 0;
    FOR_EACH(here, SHARD_COUNT) total = total + OWNS(outer) END_FOR;
    total = total + (network ?? [HANDOFF, _, eval(outer), _, _, _] -> 1 : 0);
    CHECK(has_one_owner, total == 1)
  END_FOR
}

#define CAN_OFFER(key, receiver) \
  (shards[receiver].views[key].owner != receiver && records[key].holder == NONE && \
   !CONTAINS(records[key].sharers, receiver) && (network ?? [HANDOFF, _, eval(key), _, _, _] -> 0 : 1))

/* A choice that is not enabled ends the behaviour, so that it does not count as a cycle. */
#define EVENT(guard, action) d_step { if :: (guard) -> action :: else -> is_finished = true fi }

inline inject_grant_fault() {
  grant_fault_count++;
  if
  :: CHOOSE(chosen, SHARD_COUNT);
     CHOOSE(chosen_key, KEY_COUNT);
     EVENT(CHOSEN_VIEW.cached_version != NONE, here = chosen; handle_revocation(chosen_key, 0))
  :: CHOOSE(chosen, TASK_COUNT);
     EVENT(tasks[chosen].has_sent_revocations,
           tasks[chosen].has_timed_out = true; tasks[chosen].status = READY)
  :: len(network) > 0 ->
     CHOOSE(chosen, len(network));
     CHOOSE(chosen_peer, 2); /* Whether to duplicate the message instead of losing it. */
     d_step {
       take_message();
       WHEN(chosen_peer || !IS_GRANT_MESSAGE(message_type)) restore_message() END_WHEN;
       WHEN(chosen_peer && IS_GRANT_MESSAGE(message_type)) restore_message() END_WHEN
     }
  fi
}

inline choose_event() {
  if
  :: len(network) > 0 ->
     CHOOSE(chosen, len(network));
     d_step { take_message(); handle_message() }
  :: d_step { len(network) == 0 -> run_timers() }
  :: !IS_SENT(REQUEST_COUNT - 1) ->
     CHOOSE(chosen, REQUEST_COUNT);
     EVENT(CAN_START(chosen), send_attempt(chosen, chosen))
  :: retry_count < RETRY_COUNT ->
     CHOOSE(chosen, REQUEST_COUNT);
     EVENT(CAN_RETRY(chosen), send_attempt(REQUEST_COUNT + retry_count, chosen); retry_count++)
  :: expiry_count < EXPIRY_COUNT ->
     CHOOSE(chosen, SHARD_COUNT);
     CHOOSE(chosen_peer, REQUEST_STREAM_COUNT);
     EVENT(retry_tables[chosen].request_streams[chosen_peer].request != NONE &&
           retry_tables[chosen].request_streams[chosen_peer].result != PENDING,
           here = chosen; expire_retry_record(chosen_peer); expiry_count++)
  :: failover_count < FAILOVER_COUNT ->
     CHOOSE(chosen, SHARD_COUNT);
     d_step { here = chosen; fail_over(); failover_count++ }
  :: MOVE_COUNT > 0 ->
     CHOOSE(chosen, SHARD_COUNT);
     CHOOSE(chosen_key, KEY_COUNT);
     CHOOSE(chosen_peer, SHARD_COUNT);
     if
     :: CHOSEN_VIEW.owner == chosen ->
        EVENT(move_count < MOVE_COUNT && chosen_peer != chosen,
              here = chosen; export_key(chosen_key, chosen_peer); move_count++)
     :: else ->
        EVENT(PEER_VIEW.generation > CHOSEN_VIEW.generation && IS_USABLE_HINT(PEER_VIEW, chosen),
              CHOSEN_VIEW.owner = PEER_VIEW.owner; CHOSEN_VIEW.generation = PEER_VIEW.generation)
     fi
  :: offer_count < OFFER_COUNT ->
     CHOOSE(chosen, SHARD_COUNT);
     CHOOSE(chosen_key, KEY_COUNT);
     CHOOSE(chosen_peer, 3); /* The ticket, relative to the receiver's last one. */
     EVENT(CAN_OFFER(chosen_key, chosen) && shards[chosen].last_ticket + chosen_peer > 0,
           offer_grant(chosen_key, chosen, shards[chosen].last_ticket + chosen_peer);
           offer_count++)
  :: grant_fault_count < GRANT_FAULT_COUNT -> inject_grant_fault()
  fi
}

/* Sets `chosen` to the oldest ready task, or to NONE. */
inline find_ready_task() {
  chosen = NONE;
  FOR_EACH(outer, TASK_COUNT)
    WHEN(tasks[outer].status == READY &&
         (chosen == NONE || tasks[outer].id < tasks[chosen].id))
      chosen = outer
    END_WHEN
  END_FOR
}

inline initialize_state() {
  d_step {
    FOR_EACH(outer, REQUEST_COUNT) requests[outer].request_stream = outer END_FOR;
    define_scenario();
    FOR_EACH(here, SHARD_COUNT)
      FOR_EACH(outer, KEY_COUNT) VIEW(outer).owner = INITIAL_OWNER(outer) END_FOR
    END_FOR;
    FOR_EACH(outer, REQUEST_COUNT)
      WHEN(!FOLLOWS_IN_REQUEST_STREAM(outer)) send_attempt(outer, outer) END_WHEN
    END_FOR
  };
  /* Every order of priorities, because clocks may differ. */
  FOR_EACH(chosen, TASK_COUNT)
    CHOOSE(chosen_peer, chosen + 1);
    tasks[chosen].id = tasks[chosen_peer].id;
    tasks[chosen_peer].id = chosen
  END_FOR
}

/* Every event count is bounded, so a cycle through `accept_livelock` never finishes its work. */
init {
  atomic { initialize_state() };
accept_livelock:
  do
  :: atomic {
       !is_finished;
       choose_event();
       do
       :: d_step { find_ready_task() };
          if
          :: chosen == NONE -> break
          :: chosen != NONE -> chosen_failure = false
          :: chosen != NONE && RETRY_COUNT > 0 -> chosen_failure = true
          fi;
          d_step { running = chosen; run_task(chosen_failure) }
       od;
       chosen = 0;
       d_step { chosen_key = 0; chosen_peer = 0; chosen_failure = false; check_invariants() }
     }
  od
}
