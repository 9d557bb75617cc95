// Which unrequested grants a shard may use.
#include <gtest/gtest.h>

#include "transaction/grant_cache.h"
#include "unit/shard/transport_fixture.h"

namespace canopy {
namespace {

class GrantOfferTest : public TransportFixture {
 protected:
  bool accepts_offer(Ticket ticket) {
    cache.handle_reply({.ticket = ticket, .key = key, .value = "value", .is_offer = true});
    return cache.find_value(key).has_value();
  }

  const std::string key = make_entry_key({}, "directory");
  Scheduler scheduler{transport.context, transport.router};
  ChangeTracker changes;
  GrantCache cache{transport, scheduler, changes, /*capacity=*/1};
};

TEST_F(GrantOfferTest, DiscardsAnOfferForAnotherEpoch) {
  EXPECT_FALSE(accepts_offer({kEpoch - 1, 100}));
  EXPECT_FALSE(accepts_offer({kEpoch + 1, 100}));
  EXPECT_TRUE(accepts_offer({kEpoch, 100}));
}

TEST_F(GrantOfferTest, DiscardsAnOfferThatItsRevocationHasOvertaken) {
  cache.handle_revocation({key, /*ticket_number=*/100});
  EXPECT_FALSE(accepts_offer({kEpoch, 100}));
  EXPECT_TRUE(accepts_offer({kEpoch, 200}));
}

TEST_F(GrantOfferTest, DiscardsARepeatedOfferAfterAnEviction) {
  ASSERT_TRUE(accepts_offer({kEpoch, 100}));
  cache.handle_reply({{kEpoch, 50}, make_entry_key({}, "other"), "value", {}, /*is_offer=*/true});
  cache.finish_turn(kSecond, /*has_deferred_tasks=*/false);
  EXPECT_FALSE(accepts_offer({kEpoch, 100}));
}

}  // namespace
}  // namespace canopy
