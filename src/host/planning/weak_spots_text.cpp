#include "host/planning/weak_spots_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace meshtime::planning {
namespace {

std::string title_of(const WeakSpot& row) {
  if (row.kind == "fall") return "A fall " + row.where;
  if (row.kind == "gateway") return "A lost gateway " + row.where;
  return (row.kind == "thin" ? "A thin mesh " : "A busy place ") + row.where;
}

}  // namespace

std::vector<std::string> weak_spots_lines(const WeakSpots& spots, std::size_t most) {
  std::vector<std::string> lines{"Weak spots, the worst first. These are predictions."};
  std::size_t left_out = spots.left_out;
  for (std::size_t rank = 1; const WeakSpot& row : spots.rows) {
    if (row.kind == "fall" && rank > most) {
      ++left_out;
    } else {
      lines.push_back(fmt::format("{:>3}. {}: {}.", rank, title_of(row), row.what));
      lines.push_back(fmt::format("     To do: {}.", row.remedy));
    }
    ++rank;
  }
  if (left_out > 0) lines.push_back(fmt::format("     Lesser ones that are not listed: {}.", left_out));
  lines.insert(lines.end(), spots.notes.begin(), spots.notes.end());
  return lines;
}

std::string weak_spots_json(const WeakSpots& spots, const Mesh& mesh) {
  using Json = nlohmann::ordered_json;
  const auto devices = [&](const std::vector<PostId>& posts) {
    Json numbers = Json::array();
    for (const PostId post : posts) numbers.push_back(mesh.posts[post].device);
    return numbers;
  };
  Json rows = Json::array();
  for (const WeakSpot& row : spots.rows) {
    rows.push_back({{"kind", row.kind},
                    {"title", title_of(row)},
                    {"what", row.what},
                    {"remedy", row.remedy},
                    {"ends", devices({row.from, row.to})},
                    {"end_names", Json::array({mesh.posts[row.from].name, mesh.posts[row.to].name})},
                    {"lose_quorum", devices(row.harm.quorum)},
                    {"lose_tightness", devices(row.harm.tightness)},
                    {"lose_archive", devices(row.harm.archive)}});
  }
  return Json{{"predicted", true}, {"weak_spots", rows}, {"left_out", spots.left_out}, {"notes", spots.notes}}
      .dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace meshtime::planning
