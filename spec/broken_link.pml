/* Whether the controllers mark one server as down, while links between machines break. Follows
 * server_monitor.cc, server_prober.cc and server_planner.cc in src/controller, and
 * src/server/report_witness.cc.
 *
 * The server runs on machine 0, and a witness on each other machine. Controller N runs on machine
 * N + 1, and always reaches etcd. A link stays broken, in both directions. A witness reports a
 * failure only if it cannot reach the server, but a report can expire at any time during a probe.
 * Each step changes the state, so `timeout` means that the views are final. */
#include "common.pml"

#define CONTROLLER_COUNT 2
#define MACHINE_COUNT (WITNESS_COUNT + 1)
#define self controllers[_pid]
#define MACHINE (_pid + 1)
#define HAS_LINK(first, second) (!CONTAINS(broken_peers[first], second))
#define REACHES_SERVER(machine) (is_running && HAS_LINK(machine, 0))
#define HAS_RELAY(machine) (is_running && (~(broken_peers[machine] | broken_peers[0]) & ALL_WITNESSES) != 0)
#define ALL_WITNESSES (BIT(MACHINE_COUNT) - 2)
#define HEARD_WITNESSES (ALL_WITNESSES & ~broken_peers[MACHINE])
#define LACKS_REPORT (!self.has_report || self.report_version != server_version)
#define FAILURE 255
#ifdef NO_WITNESSES
#define IS_UNREACHABLE self.is_probing
#else
#define IS_UNREACHABLE self.is_unreachable
#endif
#ifdef NO_VERSION_CHECK
#define REFUTES_MARK self.has_report
#else
#define REFUTES_MARK (self.has_report && self.report_version >= self.version)
#endif
/* Each version changes the mark, so the even ones say that the server is up. */
#define IS_UP(version) ((version) % 2 == 0)

typedef Controller {
  byte version; /* Of its copy of the map. */
  bool has_report = true, is_probing, is_unreachable, has_dispute;
  byte report_version, witnesses, failed_witnesses;
  byte answers[MACHINE_COUNT]; /* In flight, by witness: 0, FAILURE or the report's version plus 1. */
}

Controller controllers[CONTROLLER_COUNT];
byte broken_peers[MACHINE_COUNT];
byte map_version, server_version, version_at_stop;
bool is_running = true;
byte link_count, early_expiry_count, dispute_expiry_count;
bool mark_is_true = true, marks_do_not_alternate = true, views_agree = true;

inline record_report(version) {
  self.has_report = true;
  self.report_version = version;
  self.has_dispute = false;
  self.failed_witnesses = 0;
  self.is_unreachable = false
}

inline record_failure(witness) {
  WHEN(!self.is_unreachable && CONTAINS(self.witnesses, witness))
    self.failed_witnesses = self.failed_witnesses | BIT(witness);
#ifdef NO_AGREEMENT
    self.is_unreachable = true
#else
    self.is_unreachable = IS_SUBSET(self.witnesses, self.failed_witnesses)
#endif
  END_WHEN
}

/* A relayed report makes every failure repeat, so a controller that has one asks for no failure. */
#define WITNESS_STEPS(witness) \
  :: d_step { CONTAINS(self.witnesses & HEARD_WITNESSES, witness) && self.answers[witness] == 0 && \
              REACHES_SERVER(witness) && LACKS_REPORT -> \
       self.answers[witness] = server_version + 1 } \
  :: d_step { CONTAINS(self.witnesses & HEARD_WITNESSES, witness) && self.answers[witness] == 0 && \
              !REACHES_SERVER(witness) && !self.is_unreachable && \
              !CONTAINS(self.failed_witnesses, witness) -> \
       self.answers[witness] = FAILURE } \
  :: d_step { CONTAINS(ALL_WITNESSES, witness) && self.answers[witness % MACHINE_COUNT] != 0 -> \
       if \
       :: self.answers[witness] == FAILURE -> record_failure(witness) \
       :: self.answers[witness] <= self.report_version && self.has_report \
       :: else -> record_report(self.answers[witness] - 1) \
       fi; \
       self.answers[witness] = 0 }

active [CONTROLLER_COUNT] proctype run_controller() {
  do
  :: d_step { REACHES_SERVER(MACHINE) && LACKS_REPORT -> record_report(server_version) }
  :: d_step { !REACHES_SERVER(MACHINE) && (!self.is_probing || self.witnesses != HEARD_WITNESSES) ->
       self.is_probing = true;
       self.witnesses = HEARD_WITNESSES;
       self.failed_witnesses = self.failed_witnesses & self.witnesses;
       /* The next round repeats a failure that completes the set. */
       WHEN(self.failed_witnesses == self.witnesses) self.failed_witnesses = 0 END_WHEN }
  WITNESS_STEPS(1)
  WITNESS_STEPS(2)
#if WITNESS_COUNT > 2
  WITNESS_STEPS(3)
#endif
  :: d_step { self.is_probing && self.has_report &&
              (!HAS_RELAY(MACHINE) || early_expiry_count < EARLY_EXPIRY_COUNT) ->
       early_expiry_count = early_expiry_count + HAS_RELAY(MACHINE);
       self.has_report = false;
       self.report_version = 0 }
  :: d_step { self.version != map_version ->
#ifndef NO_DISPUTE
       WHEN(!IS_UP(self.version) && IS_UP(map_version) && !self.has_report) self.has_dispute = true END_WHEN;
#endif
       self.version = map_version }
  :: d_step { self.has_dispute && (!is_running || dispute_expiry_count < DISPUTE_EXPIRY_COUNT) ->
       dispute_expiry_count = dispute_expiry_count + is_running;
       self.has_dispute = false }
  /* The two swaps of plan_server. */
  :: d_step { self.version == map_version && IS_UP(map_version) && !self.has_report &&
              IS_UNREACHABLE && !self.has_dispute ->
       map_version++;
       self.version++;
       CHECK(mark_is_true, !is_running || link_count > 1);
       CHECK(marks_do_not_alternate, !is_running || map_version / 2 < link_count + dispute_expiry_count) }
  :: d_step { self.version == map_version && !IS_UP(map_version) && REFUTES_MARK ->
       CHECK(mark_is_true, is_running || version_at_stop == map_version);
       map_version++;
       self.version++ }
  od
}

active proctype run_environment() {
  byte first, second;
  do
  :: atomic { link_count < LINK_COUNT ->
       select (first : 1 .. WITNESS_COUNT);
       select (second : 0 .. first - 1);
       link_count++;
       broken_peers[first] = broken_peers[first] | BIT(second);
       broken_peers[second] = broken_peers[second] | BIT(first);
       first = 0; second = 0 }
  :: d_step { is_running && STOP_COUNT > 0 -> is_running = false; version_at_stop = map_version }
  /* From a controller, or from a peer. */
  :: d_step { is_running && server_version != map_version && broken_peers[0] != ALL_WITNESSES ->
       server_version = map_version }
  :: timeout ->
     CHECK(views_agree, link_count > 1 || controllers[0].has_report == is_running &&
                                          controllers[1].has_report == is_running);
     CHECK(mark_is_true, is_running && link_count > 1 || IS_UP(map_version) == is_running);
     break
  od
}
