#include "host/monitor/surveyed_mesh.h"

#include <fmt/core.h>

#include <algorithm>

#include "host/planning/traffic.h"

namespace meshtime::monitor {
namespace {

using planning::Mesh;
using planning::PostId;

planning::Post post_of(const DeviceView& view, const Roster& roster) {
  const RosterEntry entry = roster.entry(view.device).value_or(RosterEntry{});
  planning::Post post{.device = view.device,
                      .name = view.name,
                      .place = view.place,
                      .gateway = entry.gateway,
                      .anchor = entry.anchor,
                      .seats = static_cast<double>(std::ranges::count(roster.voters(), view.device))};
  if (view.position) {
    std::ranges::transform(*view.position, post.position.emplace().begin(),
                           [](std::int64_t millimetres) { return static_cast<double>(millimetres) / 1000; });
  }
  if (const Health* health = view.health();
      health != nullptr && health->status == Status::synchronized && health->half_width)
    post.measured_us = static_cast<double>(*health->half_width) / kMicrosecond;
  return post;
}

/// Reports do not say how much a device stamps. So each is taken to stamp as those of this gateway have.
double stamps_of_each(const Mesh& mesh, const Sighting& seen) {
  const auto own = std::ranges::find(mesh.posts, seen.gateway, &planning::Post::device);
  if (own == mesh.posts.end() || seen.report.listening_for < kHealthPeriod) return 0;
  return static_cast<double>(seen.report.archived) * kSecond /
         static_cast<double>(seen.report.listening_for) /
         planning::Traffic(mesh).posts_carried[static_cast<PostId>(own - mesh.posts.begin())];
}

}  // namespace

SurveyedMine judge_survey(const Sighting& seen, Nanos within) {
  const Roster& roster = *seen.roster;
  MineView mine = seen.judge(within);
  std::ranges::sort(mine.devices, {}, &DeviceView::device);
  Mesh mesh{.quorum = static_cast<double>(roster.quorum()),
            .ratings = roster.rules().ratings,
            .within_us = static_cast<double>(within) / kMicrosecond};
  std::vector<std::optional<PostId>> post_of_device(roster.size());
  std::size_t unsurveyed = 0;
  std::size_t silent = 0;
  for (const DeviceView& view : mine.devices) {
    if (view.role == "vehicle" || view.parked) continue;
    if (view.silent) {
      ++silent;
    } else if (roster.links(view.device).empty()) {
      ++unsurveyed;
      mesh.unplaced_seats += post_of(view, roster).seats;
    } else {
      post_of_device[view.device] = mesh.posts.size();
      mesh.posts.push_back(post_of(view, roster));
    }
  }
  for (const planning::Post& post : mesh.posts) {
    std::vector<PostId>& links = mesh.links.emplace_back();
    for (const DeviceId other : roster.links(post.device)) {
      if (post_of_device[other]) links.push_back(*post_of_device[other]);
    }
  }
  if (mesh.posts.empty())
    return {
        mesh,
        {.notes = {"The roster has no survey of these devices: make one with `meshtime roster survey`."}}};
  const double rate = stamps_of_each(mesh, seen);
  for (planning::Post& post : mesh.posts) post.stamps_per_s = rate;
  planning::WeakSpots spots = planning::find_weak_spots(mesh);
  if (silent > 0) spots.notes.push_back(fmt::format("Silent devices are taken to be gone: {} here.", silent));
  if (unsurveyed > 0) {
    spots.notes.push_back(fmt::format(
        "Devices that are not in the survey are left out, so a fall may do more harm: {} here, of "
        "which {} vote. Run `meshtime roster survey`.",
        unsurveyed, mesh.unplaced_seats));
  }
  spots.notes.push_back(
      rate > 0
          ? fmt::format(
                "Every device is taken to stamp {:.2g} times a second, as those of this gateway have.", rate)
          : "Loads are not judged, as this gateway has archived too little to know them.");
  return {std::move(mesh), std::move(spots)};
}

}  // namespace meshtime::monitor
