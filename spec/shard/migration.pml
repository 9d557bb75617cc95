/* src/migration, for a range of one key. */

hidden byte each_request_stream, moved_request;

#define HANDOFF_TABLE(key) (SHARD_COUNT + key)

/* RetryTable::export_records and import_records. */
inline transfer_retry_records(key, source, target) {
  FOR_EACH(each_request_stream, REQUEST_STREAM_COUNT)
    moved_request = retry_tables[source].request_streams[each_request_stream].request;
    WHEN(moved_request != NONE && requests[moved_request].routing_key == key)
#ifndef NO_RETRY_HANDOFF
#ifdef NO_IMPORT_SEQUENCE
      erase_retry_record(target, each_request_stream);
#endif
      WHEN(retry_tables[target].request_streams[each_request_stream].request == NONE ||
           retry_tables[target].request_streams[each_request_stream].request <= moved_request)
        retry_tables[target].request_streams[each_request_stream].request = moved_request;
        retry_tables[target].request_streams[each_request_stream].result = retry_tables[source].request_streams[each_request_stream].result
      END_WHEN;
#endif
      erase_retry_record(source, each_request_stream)
    END_WHEN
  END_FOR;
#ifndef NO_WATERMARK_HANDOFF
  retry_tables[target].watermark =
      MAX(retry_tables[target].watermark, retry_tables[source].watermark)
#endif
}

inline export_key(key, importer) {
  VIEW(key).owner = importer;
  VIEW(key).generation++;
  send_to_key(HANDOFF, key, 0, 0);
  transfer_retry_records(key, here, HANDOFF_TABLE(key));
#ifdef NO_LOCK_HANDOFF
  records[key].holder = NONE;
#endif
#ifdef NO_SHARER_HANDOFF
  records[key].sharers = 0;
#endif
#ifndef NO_EXPORT_NOTIFICATION
  notify_event(AWAITS_UNLOCK, key);
  notify_event(AWAITS_RELEASE, key);
  notify_event(AWAITS_COMPLETION, key);
#endif
  route_blocked_requests(key)
}

inline import_key(key, new_generation) {
  VIEW(key).owner = here;
  VIEW(key).generation = new_generation;
  transfer_retry_records(key, HANDOFF_TABLE(key), here);
  retry_tables[HANDOFF_TABLE(key)].watermark = 0
}

/* RangeOwnership::learn_hint. */
#ifdef NO_HINT_FILTER
#define IS_USABLE_HINT(hint, shard) true
#else
#define IS_USABLE_HINT(hint, shard) (hint.owner != shard)
#endif
