/* The credit and the polls of one quota, whose ledger neither fails nor times out. Follows
 * src/namespace/quota/credit_accounts.cc and ledger_service.cc.
 *
 * Reports arrive exactly once. An answer can be lost, and a shard can report at any time, which
 * covers its timeouts. A failover of a shard keeps its update and loses its credit. */
#include "common.pml"

#define SHARD_COUNT 2
#define LIMIT 2
#define self shards[shard]
#define other shards[1 - shard]

mtype = {ANSWER, POLL};

typedef Shard {
  short update;
  byte credit, ticket;
  bool is_waiting, has_poll;
  byte first_ticket;    /* Of the waiting create. */
  byte possible_usage;  /* The usage when it began, plus the creates since. */
  /* The ledger's Holder. */
  byte held_credit, held_ticket, polled_ticket;
  bool needs_answer, is_awaited;
}

Shard shards[SHARD_COUNT];
/* update, credit, ticket, is_waiting, has_poll */
chan reports[SHARD_COUNT] = [2] of {short, byte, byte, bool, bool};
/* type, ticket, grant, polled ticket, is_full */
chan answers[SHARD_COUNT] = [2] of {mtype, byte, byte, byte, bool};
byte usage, operation_count, report_count, failover_count;
short ledger;
bool is_polling;
bool usage_is_within_limit = true, refusal_is_true = true;

inline send_answer() {
  if
  :: ledger + other.held_credit + self.held_credit < LIMIT ->
     self.held_credit++;
     answers[shard] ! ANSWER, self.held_ticket, 1, self.polled_ticket, false
  :: else -> answers[shard] ! ANSWER, self.held_ticket, 0, self.polled_ticket, ledger >= LIMIT
  fi;
  self.needs_answer = false
}

active [SHARD_COUNT] proctype run_shard() {
  byte shard = _pid, ticket, grant, polled;
  bool is_full;
  mtype type;
  do
  :: d_step { !self.is_waiting && operation_count < OPERATION_COUNT ->
       operation_count++;
       self.is_waiting = true;
       self.first_ticket = self.ticket + 1;
       self.possible_usage = usage }
  :: d_step { self.is_waiting && self.credit > 0 ->
       self.is_waiting = false;
       self.credit--;
       self.update++;
       usage++;
       other.possible_usage++;
       CHECK(usage_is_within_limit, usage <= LIMIT) }
  :: d_step { usage > 0 && operation_count < OPERATION_COUNT ->
       operation_count++;
       self.update--;
       usage-- }
  :: d_step { report_count < REPORT_COUNT && nfull(reports[shard]) ->
       report_count++;
       self.ticket++;
       reports[shard] ! self.update, self.credit, self.ticket, self.is_waiting, self.has_poll;
       self.update = 0;
       self.has_poll = false }
  :: d_step { self.update < 0 && report_count < REPORT_COUNT && nfull(reports[shard]) ->
       report_count++;
       reports[shard] ! self.update, 0, 0, false, false;  /* Without a ticket. */
       self.update = 0 }
  :: d_step { failover_count < FAILOVER_COUNT ->
       failover_count++;
       self.credit = 0;
       self.ticket++;
       self.is_waiting = false }
  :: d_step { answers[shard] ? [ANSWER, _, _, _, _] -> answers[shard] ? _, _, _, _, _ }
  :: d_step { answers[shard] ? type, ticket, grant, polled, is_full ->
       if
       :: type == POLL -> self.credit = 0; self.has_poll = true
       :: else ->
#ifndef NO_TICKET_CHECK
          WHEN(ticket != self.ticket) grant = 0 END_WHEN;
#endif
          self.credit = self.credit + grant;
#ifdef NO_POLL_BEFORE_REFUSAL
          WHEN(self.is_waiting && self.credit == 0 && is_full)
#else
          WHEN(self.is_waiting && self.credit == 0 && is_full && polled >= self.first_ticket)
#endif
            CHECK(refusal_is_true, self.possible_usage >= LIMIT);
            self.is_waiting = false
          END_WHEN
       fi;
       type = 0; ticket = 0; grant = 0; polled = 0; is_full = false }
  od
}

/* The ledger's steps for one shard. */
active [SHARD_COUNT] proctype run_ledger() {
  byte shard = _pid - SHARD_COUNT;
  short update;
  bool has_poll;
  do
  :: d_step { reports[shard] ? [_, _, 0, _, _] ->
       reports[shard] ? update, _, _, _, _;
       ledger = ledger + update;
       update = 0 }
  :: d_step { nempty(reports[shard]) && !(reports[shard] ? [_, _, 0, _, _]) ->
       reports[shard] ? update, self.held_credit, self.held_ticket, self.needs_answer, has_poll;
       ledger = ledger + update;
       self.is_awaited = self.is_awaited && !has_poll;
       update = 0; has_poll = false }
  :: d_step { !is_polling && self.needs_answer && nfull(answers[shard]) ->
       send_answer() }
  :: d_step { !is_polling && self.needs_answer && nfull(answers[0]) && nfull(answers[1]) ->
       is_polling = true;
       self.polled_ticket = self.held_ticket; other.polled_ticket = other.held_ticket;
       self.is_awaited = true; other.is_awaited = true;
       answers[0] ! POLL, 0, 0, 0, false; answers[1] ! POLL, 0, 0, 0, false }
  :: d_step { is_polling && !self.is_awaited && !other.is_awaited -> is_polling = false }
  od
}
