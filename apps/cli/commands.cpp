// The groups of commands. Each `add_*` function lives in a file of its own.
#include "command.h"

namespace meshtime::cli {

void add_time_commands(Commands& commands);
void add_stamp_commands(Commands& commands);
void add_verify_command(Commands& commands);
void add_explain_command(Commands& commands);
void add_compare_command(Commands& commands);
void add_shots_command(Commands& commands);
void add_trace_command(Commands& commands);
void add_collect_command(Commands& commands);
void add_mirror_command(Commands& commands);
void add_events_command(Commands& commands);
void add_audit_command(Commands& commands);
void add_archive_commands(Commands& commands);
void add_timeline_commands(Commands& commands);
void add_seal_command(Commands& commands);
void add_segments_commands(Commands& commands);
void add_bundle_command(Commands& commands);
void add_watch_commands(Commands& commands);
void add_mine_command(Commands& commands);
void add_join_command(Commands& commands);
void add_roster_commands(Commands& commands);

Commands all_commands() {
  Commands commands;
  add_time_commands(commands);
  add_stamp_commands(commands);
  add_verify_command(commands);
  add_explain_command(commands);
  add_compare_command(commands);
  add_shots_command(commands);
  add_trace_command(commands);
  add_collect_command(commands);
  add_mirror_command(commands);
  add_events_command(commands);
  add_audit_command(commands);
  add_archive_commands(commands);
  add_timeline_commands(commands);
  add_seal_command(commands);
  add_segments_commands(commands);
  add_bundle_command(commands);
  add_watch_commands(commands);
  add_mine_command(commands);
  add_join_command(commands);
  add_roster_commands(commands);
  return commands;
}

}  // namespace meshtime::cli
