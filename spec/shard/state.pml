/* The state of several shards. Output commit, which failover.pml checks, makes each turn of a shard
 * atomic and durable, so a failover only discards the state that is marked as volatile. */
#include "../common.pml"

/* How often each event may happen in one behaviour. */
#ifndef MOVE_COUNT
#define MOVE_COUNT 0
#endif
#ifndef FAILOVER_COUNT
#define FAILOVER_COUNT 0
#endif
#ifndef RETRY_COUNT
#define RETRY_COUNT 0
#endif
#ifndef EXPIRY_COUNT
#define EXPIRY_COUNT 0
#endif
#ifndef OFFER_COUNT
#define OFFER_COUNT 0
#endif
#ifndef GRANT_FAULT_COUNT /* Evictions, revocation timeouts, and lost or repeated messages. */
#define GRANT_FAULT_COUNT 0
#endif

#define TASK_COUNT (REQUEST_COUNT + RETRY_COUNT)
#define REQUEST_STREAM_COUNT REQUEST_COUNT
#define MESSAGE_CAPACITY 16
#define NONE 255
#define INITIAL_OWNER(key) ((key) % SHARD_COUNT)

mtype = {
  /* Messages to a key's owner. */
  TASK, UNLOCK, COMPLETION, GRANT_REQUEST, GRANT_RELEASE,
  /* Messages to a shard. */
  HANDOFF, GRANT_REPLY, GRANT_OFFER, GRANT_BLOCKED, REVOCATION,
  /* States of a task. */
  IN_TRANSIT, READY, AWAITS_UNLOCK, AWAITS_GRANT, AWAITS_RELEASE, AWAITS_COMPLETION,
  /* Results. */
  PENDING, SUCCEEDED, FAILED
};

/* Everything in it migrates together, so the model stores it once. */
typedef Record {
  byte version;
  byte holder = NONE;                /* Table::kLock. */
  byte sharers;                      /* Table::kSharers, */
  byte tickets[SHARD_COUNT];         /* with the ticket of each sharer. */
  byte blocked_tickets[SHARD_COUNT]; /* Volatile: grant requests that wait for the lock. */
  byte decided_version;              /* Not visible to the protocol. */
}

/* What one shard has about one key. */
typedef View {
  byte owner;
  byte generation = 1;
  byte cached_version = NONE; /* These three are the volatile GrantCache. */
  byte fetch_ticket;
  byte fetch_blocker = NONE;
}

typedef Shard {
  View views[KEY_COUNT];
  byte last_ticket;
  byte released_ticket; /* Stays 0 without offers, which saves states. */
  byte unresponsive_shards; /* Volatile. */
}

typedef RetryRecord {
  byte request = NONE; /* A request stream's requests have rising indexes, which stand for the sequence. */
  mtype result;
}

typedef RetryTable {
  RetryRecord request_streams[REQUEST_STREAM_COUNT];
  byte watermark; /* The index of a request also stands for its logical time. */
}

/* An operation reads its keys in order, and writes those that it does not read as shared. */
typedef Request {
  byte keys[KEY_COUNT];
  byte key_count;
  byte shared_keys;
  byte routing_key = NONE;
  byte request_stream;
  byte latest_task = NONE; /* The client ignores replies to other attempts. */
  byte unanswered_count;
  mtype reply;
  bool has_taken_effect; /* Not visible to the protocol. */
}

/* One attempt of a request. The first attempt has the index of its request. */
typedef Task {
  byte request;
  byte id; /* TransactionId: the lower one is older. */
  mtype status;
  byte shard = NONE;
  byte awaited_key;
  bool is_registered;
  byte locked_keys;
  byte unrevoked_keys;
  byte carried_versions[KEY_COUNT];
  bool has_sent_revocations; /* These two are volatile timers. */
  bool has_timed_out;
}

Record records[KEY_COUNT];
Shard shards[SHARD_COUNT];
/* One per shard, then one for the handoff of each key. */
RetryTable retry_tables[SHARD_COUNT + KEY_COUNT];
Request requests[REQUEST_COUNT];
Task tasks[TASK_COUNT];

/* Type, destination shard, key, generation, and two arguments. It is kept sorted, and delivers in
 * any order, which includes every order that the redo channels allow. */
chan network = [MESSAGE_CAPACITY] of {mtype, byte, byte, byte, byte, byte};
/* They wait for the handoff of their key. */
chan held_messages = [MESSAGE_CAPACITY] of {mtype, byte, byte, byte, byte, byte};
bool is_finished;

hidden byte here;    /* The shard whose turn it is. */
hidden byte running; /* The task that it runs. */
hidden byte waiter;
hidden byte network_has_capacity, read_is_current, takes_effect_once, reply_is_true;
hidden byte unlock_matches_lock, has_one_owner, everything_finishes;

#define task tasks[running]
#define operation requests[task.request]
#define VIEW(key) shards[here].views[key]
#define OWNS(key) (VIEW(key).owner == here)
#define IS_DURABLE(index) (tasks[index].is_registered || tasks[index].locked_keys != 0)

/* For define_scenario. The routing key is the first key that a request writes. */
inline add_read(request_index, key) {
  requests[request_index].keys[requests[request_index].key_count] = key;
  requests[request_index].key_count++
}

inline add_shared_read(request_index, key) {
  add_read(request_index, key);
  requests[request_index].shared_keys = requests[request_index].shared_keys | BIT(key)
}

inline add_write(request_index, key) {
  add_read(request_index, key);
  WHEN(requests[request_index].routing_key == NONE) requests[request_index].routing_key = key END_WHEN
}

inline send_message(type, destination, key, known_generation, first, second) {
  CHECK(network_has_capacity, len(network) + len(held_messages) < MESSAGE_CAPACITY);
  network !! type, destination, key, known_generation, first, second
}

/* KeyRouter::send_message. */
inline send_to_key(type, key, first, second) {
  send_message(type, VIEW(key).owner, key, VIEW(key).generation, first, second)
}

/* Scheduler::notify_event. */
inline notify_event(event, key) {
  FOR_EACH(waiter, TASK_COUNT)
    WHEN(tasks[waiter].status == event && tasks[waiter].shard == here &&
         tasks[waiter].awaited_key == key)
      tasks[waiter].status = READY
    END_WHEN
  END_FOR
}

inline wait_for_event(event, key) {
  task.status = event;
  task.awaited_key = key
}

inline move_task(key) {
  task.status = IN_TRANSIT;
  task.has_sent_revocations = false;
  send_to_key(TASK, key, running, 0)
}
