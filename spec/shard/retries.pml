/* src/transaction/request_gate.cc and retry_table.cc. */

#define RETRY_RECORD(index) retry_tables[here].lanes[requests[index].lane]

inline send_reply(outcome) {
  operation.unanswered_count--;
  WHEN(operation.latest_task == running) operation.reply = outcome END_WHEN
}

inline log_result(outcome) {
  RETRY_RECORD(task.request).request = task.request;
  RETRY_RECORD(task.request).result = outcome
}

inline erase_retry_record(table, lane_index) {
  retry_tables[table].lanes[lane_index].request = NONE;
  retry_tables[table].lanes[lane_index].result = 0
}

/* The task stays READY if it may execute. */
inline admit_task() {
  if
  :: !OWNS(operation.anchor) -> move_task(operation.anchor)
  :: OWNS(operation.anchor) && RETRY_RECORD(task.request).request == task.request ->
    if
    :: RETRY_RECORD(task.request).result == PENDING ->
      wait_for_event(AWAITS_COMPLETION, operation.anchor)
    :: else ->
      send_reply(RETRY_RECORD(task.request).result);
      task.status = 0
    fi
  :: OWNS(operation.anchor) && RETRY_RECORD(task.request).request != NONE &&
     RETRY_RECORD(task.request).request > task.request -> task.status = 0
  :: else ->
    /* The client reissues a refused first attempt, and so relies on its having had no effect. */
    WHEN(task.request < retry_tables[here].watermark)
      if
      :: running == task.request -> send_reply(FAILED)
      :: else -> operation.unanswered_count--
      fi;
      task.status = 0
    END_WHEN
  fi
}

inline register_task() {
#ifndef NO_PENDING_RECORD
  WHEN(!task.is_registered) log_result(PENDING) END_WHEN;
#endif
  task.is_registered = true
}

inline handle_completion(key, index, outcome) {
#ifdef NO_COMPLETION_SEQUENCE
  RETRY_RECORD(index).request = index;
#endif
  WHEN(RETRY_RECORD(index).request == index) RETRY_RECORD(index).result = outcome END_WHEN;
  notify_event(AWAITS_COMPLETION, key)
}

#ifdef NO_FAILURE_RECORD
#define MUST_LOG(outcome) (outcome == SUCCEEDED)
#else
#define MUST_LOG(outcome) (outcome == SUCCEEDED || running != task.request)
#endif

inline finish_task(outcome) {
  if
  :: task.is_registered && OWNS(operation.anchor) ->
    handle_completion(operation.anchor, task.request, outcome)
  :: task.is_registered && !OWNS(operation.anchor) ->
    send_to_key(COMPLETION, operation.anchor, task.request, outcome)
  :: else -> WHEN(MUST_LOG(outcome)) log_result(outcome) END_WHEN
  fi;
  send_reply(outcome);
  task.status = 0;
  task.is_registered = false
}

inline expire_retry_record(lane_index) {
  retry_tables[here].watermark =
      MAX(retry_tables[here].watermark, retry_tables[here].lanes[lane_index].request + 1);
  erase_retry_record(here, lane_index)
}
