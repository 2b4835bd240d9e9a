// The timeline as a page. Bars of microseconds would vanish on an axis of minutes, so events that lie close
// together form a cluster with an axis of its own.
#include <fmt/format.h>

#include "common/utc/utc.h"
#include "inquiry/timeline.h"

namespace meshtime {
extern const char* const kTimelineHead;
}

namespace meshtime::inquiry {
namespace {

using Span = Interval<MeshTime>;
using FormatSpan = std::function<std::string(Nanos)>;

/// A cluster's axis is at most this many times as long as its narrowest bar.
constexpr Nanos kLongestAxis = 40;
constexpr std::size_t kColours = 6;

std::string escaped(std::string_view text) {
  std::string safe;
  for (const char next : text) {
    const bool special = std::string_view("&<>\"'").find(next) != std::string_view::npos;
    safe += special ? fmt::format("&#{};", static_cast<int>(next)) : std::string(1, next);
  }
  return safe;
}

std::string bar(const Span& span, const Span& axis, std::string_view classes) {
  const auto percent = [&](MeshTime time) {
    const auto along = static_cast<double>(std::clamp(time, axis.earliest, axis.latest) - axis.earliest);
    return 100 * along / static_cast<double>(std::max<Nanos>(1, axis.width()));
  };
  return fmt::format(R"(<i class="{}" style="left:{:.2f}%;right:{:.2f}%"></i>)", classes,
                     percent(span.earliest), 100 - percent(span.latest));
}

class Page {
 public:
  Page(const std::vector<TimelineRow>& rows, const FormatSpan& format_span)
      : rows_(rows), format_span_(format_span) {}

  std::string write() {
    text_ = kTimelineHead;
    for (std::size_t first = 0; first < rows_.size();) first = write_cluster(first);
    return text_ + "</table>\n</body>\n</html>\n";
  }

 private:
  [[nodiscard]] std::optional<Span> span_of(std::size_t row) const {
    return tightest_interval(rows_[row].event.timing.answer);
  }

  std::size_t write_cluster(std::size_t first) {
    std::optional<Span> axis = span_of(first);
    Nanos narrowest = axis ? axis->width() : 0;
    std::size_t end = first + 1;
    for (; end < rows_.size(); ++end) {
      const auto span = span_of(end);
      if (!axis && !span) continue;
      if (!axis || !span) break;
      narrowest = std::min(narrowest, span->width());
      if (axis->hull(*span).width() / kLongestAxis > narrowest) break;
      axis = axis->hull(*span);
    }
    text_ += fmt::format(R"(<tbody><tr class="axis"><th colspan="6">{}</th><th>{}</th></tr>)",
                         axis ? "From " + format_utc(axis->earliest.ns) : "No time is known",
                         axis ? "&larr; " + format_span_(axis->width()) + " &rarr;" : "");
    for (std::size_t row = first; row < end; ++row) write_row(row, axis);
    text_ += "</tbody>\n";
    return end;
  }

  void write_row(std::size_t index, const std::optional<Span>& axis) {
    const TimelineRow& row = rows_[index];
    const Event& event = row.event;
    const Answer& answer = event.timing.answer;
    const auto span = span_of(index);
    const auto outer = rough_interval(answer);
    std::string bars;
    std::string bound(name(answer.status));
    if (axis && span && outer) {
      const std::size_t colour = span == answer.group_interval ? colour_of(answer.group) : 0;
      bars = bar(*outer, *axis, "mine") + bar(*span, *axis, fmt::format("tight c{}", colour));
      bound = "&plusmn;" + format_span_(outer->half_width());
      if (span != outer) bound += ", group &plusmn;" + format_span_(span->half_width());
    }
    std::string order = index == 0 ? "" : std::string(relation(row));
    if (const auto& gap = row.previous.gap) order += fmt::format(" <small>{}</small>", format_gap(*gap));
    text_ += fmt::format("<tr><td>{}</td><td>{} {}</td><td><code>{}</code></td><td>{}{}</td>", index + 1,
                         event.id.log.device, escaped(event.device_name), to_string(event.id), bound,
                         event.reconciled ? " *" : "");
    text_ += fmt::format("<td class=\"{}\">{}</td><td>{}</td><td class=\"bar\">{}</td></tr>\n",
                         row.previous.order == Order::cannot_tell ? "unsure" : "sure", order,
                         row.surely_after ? fmt::format("row {}", *row.surely_after + 1) : "", bars);
  }

  std::size_t colour_of(GroupId group) {
    return 1 + colours_.try_emplace(group, colours_.size()).first->second % kColours;
  }

  const std::vector<TimelineRow>& rows_;
  const FormatSpan& format_span_;
  std::map<GroupId, std::size_t> colours_;
  std::string text_;
};

}  // namespace

std::string timeline_page(const std::vector<TimelineRow>& rows, const FormatSpan& format_span) {
  return Page(rows, format_span).write();
}

}  // namespace meshtime::inquiry
