/* src/transaction/request_gate.cc and retry_table.cc. */

#define RETRY_RECORD(index) retry_tables[here].request_streams[requests[index].request_stream]

inline send_reply(outcome) {
  operation.unanswered_count--;
  WHEN(operation.latest_task == running) operation.reply = outcome END_WHEN
}

inline log_result(outcome) {
  RETRY_RECORD(task.request).request = task.request;
  RETRY_RECORD(task.request).result = outcome
}

inline erase_retry_record(table, request_stream_index) {
  retry_tables[table].request_streams[request_stream_index].request = NONE;
  retry_tables[table].request_streams[request_stream_index].result = 0
}

/* The task stays READY if it may execute. */
inline admit_task() {
  if
  :: !OWNS(operation.routing_key) -> move_task(operation.routing_key)
  :: OWNS(operation.routing_key) && RETRY_RECORD(task.request).request == task.request ->
    if
    :: RETRY_RECORD(task.request).result == PENDING ->
      wait_for_event(AWAITS_COMPLETION, operation.routing_key)
    :: else ->
      send_reply(RETRY_RECORD(task.request).result);
      task.status = 0
    fi
  :: OWNS(operation.routing_key) && RETRY_RECORD(task.request).request != NONE &&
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
  :: task.is_registered && OWNS(operation.routing_key) ->
    handle_completion(operation.routing_key, task.request, outcome)
  :: task.is_registered && !OWNS(operation.routing_key) ->
    send_to_key(COMPLETION, operation.routing_key, task.request, outcome)
  :: else -> WHEN(MUST_LOG(outcome)) log_result(outcome) END_WHEN
  fi;
  send_reply(outcome);
  task.status = 0;
  task.is_registered = false
}

inline expire_retry_record(request_stream_index) {
  retry_tables[here].watermark =
      MAX(retry_tables[here].watermark, retry_tables[here].request_streams[request_stream_index].request + 1);
  erase_retry_record(here, request_stream_index)
}
