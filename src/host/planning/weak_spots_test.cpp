#include "host/planning/weak_spots.h"

#include <gmock/gmock.h>

#include <cmath>

#include "host/planning/widths.h"

namespace meshtime::planning {
namespace {

using testing::HasSubstr;

/// One tunnel, with a feed and a gateway at its mouth, and 31 voters spread along it.
Mesh tunnel(PostId posts, PostId in_range, bool is_a_ring = false) {
  Mesh mesh{.links = Links(posts), .quorum = 21, .ratings = {.bit_rate = 250'000, .channels = 16}};
  for (PostId post = 0; post < posts; ++post) {
    mesh.posts.push_back(
        {.device = post, .name = std::to_string(post), .gateway = post == 0, .anchor = post < 3});
    for (PostId other = post + 1; other <= post + in_range && (is_a_ring || other < posts); ++other) {
      mesh.links[post].push_back(other % posts);
      mesh.links[other % posts].push_back(post);
    }
  }
  for (PostId seat = 0; seat < 31; ++seat) mesh.posts[seat * posts / 31].seats = 1;
  return mesh;
}

std::vector<WeakSpot> rows_of(const Mesh& mesh, std::string_view kind) {
  std::vector<WeakSpot> rows = find_weak_spots(mesh).rows;
  std::erase_if(rows, [&](const WeakSpot& row) { return row.kind != kind; });
  return rows;
}

TEST(WeakSpots, TheWorstFallIsExactlyWhereNeitherSideHasAQuorum) {
  // The eleventh voter is post 30, and the twenty-first is post 60.
  const WeakSpot worst = rows_of(tunnel(93, 4), "fall").at(0);
  EXPECT_EQ(std::pair(worst.from, worst.to), std::pair(30U, 60U));
  EXPECT_EQ(worst.harm.quorum.size(), 93U);
  EXPECT_EQ(worst.harm.archive.size(), 62U);
  EXPECT_THAT(worst.remedy, HasSubstr("a gateway at 92"));
}

TEST(WeakSpots, UpToMeansTheMostAnywhereInTheStretch) {
  // A fall at the mouth cuts most off from the archive, and one before the eleventh voter from the quorum.
  const std::vector<WeakSpot> falls = rows_of(tunnel(93, 4), "fall");
  const auto first = std::ranges::find(falls, 30U, &WeakSpot::to);
  ASSERT_NE(first, falls.end());
  EXPECT_EQ(first->what,
            "up to 30 devices would lose the quorum; up to 92 devices would have no way to an archive");
}

TEST(WeakSpots, ALargeMineIsTriedOnceInEachHop) {
  const WeakSpot worst = rows_of(tunnel(3'100, 4), "fall").at(0);
  EXPECT_NEAR(worst.from, 1'000, 5);
  EXPECT_NEAR(worst.to, 2'000, 5);
}

TEST(WeakSpots, AFallInARingCostsOnlyWidth) {
  EXPECT_TRUE(rows_of(tunnel(120, 4, true), "fall").empty());
  const std::vector<WeakSpot> falls = rows_of(tunnel(330, 4, true), "fall");
  ASSERT_FALSE(falls.empty());
  for (const WeakSpot& fall : falls) {
    EXPECT_TRUE(fall.harm.quorum.empty() && fall.harm.archive.empty());
    EXPECT_FALSE(fall.harm.tightness.empty());
  }
}

TEST(WeakSpots, MeasuredWidthsReplaceThePredictedScale) {
  Mesh ring = tunnel(330, 4, true);
  for (Post& post : ring.posts) post.measured_us = 20;
  EXPECT_TRUE(rows_of(ring, "fall").empty());
}

TEST(WeakSpots, ALostGatewayHurtsUntilThereIsAnotherNearEnough) {
  Mesh mesh = tunnel(93, 4);
  EXPECT_EQ(rows_of(mesh, "gateway").at(0).harm.archive.size(), 93U);
  mesh.posts[92].gateway = true;
  EXPECT_THAT(rows_of(mesh, "gateway").at(0).what, HasSubstr("hops to 23"));
  mesh.posts[30].gateway = mesh.posts[60].gateway = true;
  EXPECT_TRUE(rows_of(mesh, "gateway").empty());
}

TEST(WeakSpots, AThinStretchIsFoundAndSoundEndsAreNot) {
  Mesh mesh = tunnel(93, 3);
  EXPECT_TRUE(rows_of(mesh, "thin").empty());
  for (PostId post = 40; post < 50; ++post) {
    std::erase(mesh.links[post], post + 3);
    std::erase(mesh.links[post + 3], post);
  }
  const std::vector<WeakSpot> thin = rows_of(mesh, "thin");
  ASSERT_EQ(thin.size(), 1U);
  EXPECT_NEAR(thin[0].from, 42, 2);
  EXPECT_NEAR(thin[0].to, 51, 2);
}

TEST(WeakSpots, AGatewayNearItsCapacityIsNamed) {
  Mesh mesh = tunnel(400, 4);
  for (Post& post : mesh.posts) post.stamps_per_s = 0.02;
  EXPECT_TRUE(rows_of(mesh, "busy").empty());
  for (Post& post : mesh.posts) post.stamps_per_s = 0.04;
  EXPECT_THAT(rows_of(mesh, "busy").at(0).what, HasSubstr("gets 16.0 stamps a second"));
}

TEST(Widths, ASingleLinkIsNeverEnough) {
  const Mesh mesh = tunnel(40, 1);
  EXPECT_TRUE(std::isinf(predict_widths(mesh.links, datums_of(mesh)).back()));
  EXPECT_THAT(rows_of(mesh, "thin").at(0).what, HasSubstr("cannot be tight"));
}

}  // namespace
}  // namespace meshtime::planning
