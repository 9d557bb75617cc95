/* src/transaction/driver.cc and execution.cc. */

hidden byte each_key, position, read_key, awaited, new_version;
hidden byte exclusive_keys; /* Execution::accesses_. */
hidden byte written_keys, has_stale_read, needs_revocation, decided_result;

inline handle_unlock(key, unlocker, written_version) {
  CHECK(unlock_matches_lock, records[key].holder == unlocker);
  WHEN(written_version != NONE) records[key].version = written_version END_WHEN;
  records[key].holder = NONE;
  route_blocked_requests(key);
  notify_event(AWAITS_UNLOCK, key)
}

/* Releases every lock, and applies or sends the writes in `keys_to_write`. */
inline release_locks(keys_to_write) {
  FOR_EACH(each_key, KEY_COUNT)
    new_version = NONE;
    WHEN(CONTAINS(keys_to_write, each_key))
      records[each_key].decided_version++;
      new_version = records[each_key].decided_version
    END_WHEN;
    if
    :: !CONTAINS(task.locked_keys, each_key) ->
      WHEN(new_version != NONE) records[each_key].version = new_version END_WHEN
    :: CONTAINS(task.locked_keys, each_key) && OWNS(each_key) ->
      handle_unlock(each_key, task.id, new_version)
    :: else -> send_to_key(UNLOCK, each_key, task.id, new_version)
    fi;
    task.carried_versions[each_key] = 0
  END_FOR;
  task.locked_keys = 0;
  task.unrevoked_keys = 0;
  task.has_sent_revocations = false
}

inline apply_wait_die(holder_id) {
  WHEN(holder_id < task.id) release_locks(0) END_WHEN
}

#define NEEDS_LOCK(key) CONTAINS(exclusive_keys & ~task.locked_keys, key)
#define UNRESPONSIVE_SHARERS(key) (records[key].sharers & shards[here].unresponsive_shards)
#ifdef NO_REVOCATION
#define HAS_SHARERS(key) false
#else
#define HAS_SHARERS(key) (records[key].sharers != 0)
#endif

inline lock_accesses() {
  awaited = NONE;
  FOR_EACH(each_key, KEY_COUNT)
    WHEN(NEEDS_LOCK(each_key) && UNRESPONSIVE_SHARERS(each_key) != 0) awaited = each_key END_WHEN
  END_FOR;
  if
  :: awaited != NONE ->
    send_revocations(awaited, UNRESPONSIVE_SHARERS(awaited));
    release_locks(0);
    wait_for_event(AWAITS_RELEASE, awaited)
  :: else ->
    register_task();
    FOR_EACH(each_key, KEY_COUNT)
      WHEN(NEEDS_LOCK(each_key))
        records[each_key].holder = task.id;
        task.locked_keys = task.locked_keys | BIT(each_key);
        task.unrevoked_keys = task.unrevoked_keys | (HAS_SHARERS(each_key) << each_key);
        task.carried_versions[each_key] = records[each_key].version
      END_WHEN
    END_FOR
  fi
}

inline revoke_grants() {
  awaited = NONE;
  FOR_EACH(each_key, KEY_COUNT)
    WHEN(task.status == READY && CONTAINS(task.unrevoked_keys, each_key))
      if
      :: !OWNS(each_key) -> move_task(each_key)
      :: OWNS(each_key) && HAS_SHARERS(each_key) ->
        WHEN(!task.has_sent_revocations)
          send_revocations(each_key, records[each_key].sharers)
        END_WHEN;
        awaited = each_key
      :: else -> task.unrevoked_keys = task.unrevoked_keys & ~BIT(each_key)
      fi
    END_WHEN
  END_FOR;
  task.has_sent_revocations = task.status == READY && awaited != NONE;
  if
  :: task.has_sent_revocations && task.has_timed_out ->
    shards[here].unresponsive_shards = shards[here].unresponsive_shards | records[awaited].sharers;
    release_locks(0)
  :: task.has_sent_revocations && !task.has_timed_out -> wait_for_event(AWAITS_RELEASE, awaited)
  :: else -> skip
  fi;
  task.has_timed_out = false
}

inline record_read(read_version) {
  has_stale_read = has_stale_read || read_version != records[read_key].decided_version;
  exclusive_keys = exclusive_keys | (BIT(read_key) & ~operation.shared_keys);
  position++
}

/* Leaves `position` at the first key that cannot be read. A d_step takes the first true option. */
inline execute_reads() {
  position = 0;
  exclusive_keys = 0;
  has_stale_read = false;
  do
  :: position < operation.key_count ->
    read_key = operation.keys[position];
    if
    :: CONTAINS(task.locked_keys, read_key) -> record_read(task.carried_versions[read_key])
    :: OWNS(read_key) && records[read_key].holder == NONE -> record_read(records[read_key].version)
    :: !OWNS(read_key) && CONTAINS(operation.shared_keys, read_key) &&
       VIEW(read_key).cached_version != NONE ->
      record_read(VIEW(read_key).cached_version)
    :: else -> break
    fi
  :: else -> break
  od
}

inline handle_blocked_read() {
  if
  :: OWNS(read_key) ->
#ifndef NO_WAIT_DIE
    apply_wait_die(records[read_key].holder);
#endif
    wait_for_event(AWAITS_UNLOCK, read_key)
  :: !OWNS(read_key) && CONTAINS(operation.shared_keys, read_key) ->
    WHEN(VIEW(read_key).fetch_ticket == 0) request_grant(read_key) END_WHEN;
#ifndef NO_GRANT_WAIT_DIE
    apply_wait_die(VIEW(read_key).fetch_blocker);
#endif
    wait_for_event(AWAITS_GRANT, read_key)
  :: else ->
    lock_accesses();
    WHEN(task.status == READY && task.unrevoked_keys == 0) move_task(read_key) END_WHEN
  fi
}

inline decide_transaction(fails) {
  written_keys = (fails -> 0 : exclusive_keys);
  needs_revocation = false;
  FOR_EACH(each_key, KEY_COUNT)
    WHEN(!fails && NEEDS_LOCK(each_key) && HAS_SHARERS(each_key)) needs_revocation = true END_WHEN
  END_FOR;
  if
  :: needs_revocation -> lock_accesses()
  :: else ->
    CHECK(read_is_current, !has_stale_read);
    CHECK(takes_effect_once, fails || !operation.has_taken_effect);
    operation.has_taken_effect = operation.has_taken_effect || !fails;
    release_locks(written_keys);
    decided_result = (fails -> FAILED : SUCCEEDED);
    finish_task(decided_result)
  fi
}

/* `fails` is whether the operation returns an error once it has read all its keys. */
inline run_task(fails) {
  here = task.shard;
  task.awaited_key = 0;
  WHEN(!task.is_registered) admit_task() END_WHEN;
  do
  :: task.status == READY && task.unrevoked_keys != 0 -> revoke_grants()
  :: task.status == READY && task.unrevoked_keys == 0 ->
    execute_reads();
    if
    :: position < operation.key_count -> handle_blocked_read()
    :: else -> decide_transaction(fails)
    fi
  :: else -> break
  od;
  WHEN(task.status == 0 || task.status == IN_TRANSIT) task.shard = NONE END_WHEN
}
