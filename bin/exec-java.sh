# shellcheck shell=bash
# Usage: exec-java.sh JAVA COMMAND ARGUMENT...
# Runs JAVA with the default options of the CLI's COMMAND, and then the ARGUMENTs. The CLI embeds
# this file for the processes of a local cluster.
java=$1 command=$2
shift 2

# Prints the node's duties setting from its flags, else its --config file, else the environment.
get_duties() {
  local flag_value='' file_value='' config_file='' previous='' argument
  for argument; do
    [[ $previous != --duties && $previous != --config ]] || argument=$previous=$argument
    case $argument in
      --duties=*) flag_value+=,${argument#*=} ;;
      --config=*) config_file=${argument#*=} ;;
    esac
    previous=$argument
  done
  # A pipe can be read only once.
  if [[ -f $config_file && -r $config_file ]]; then
    file_value=$(sed -nE 's/^[[:space:]]*duties[[:space:]=:]+//p' "$config_file" | tail -n 1)
  fi
  echo "${flag_value:-${file_value:-${LOCKSTEP_DUTIES:-query,ingest,sequencer,maintenance}}}" | tr '[:upper:]' '[:lower:]'
}

# Only queries gain from ZGC's short pauses, and it needs spare cores and heap. Options that name a
# collector start from G1. See journal/node-memory.md.
prefers_zgc() {
  [[ $(get_duties "$@") == *query* && ! $* =~ Use[A-Za-z0-9]+GC ]] && (($(nproc) >= 4)) &&
    [[ ! $* =~ -Xmx([1-3][gG]|[1-3]?[0-9]{1,3}[mM]) ]]
}

# DuckDB loads native code; Arrow uses direct buffers and sun.misc.Unsafe.
java_options=(
  --enable-native-access=ALL-UNNAMED
  --add-opens=java.base/java.nio=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  -XX:+UseCompactObjectHeaders
)
# The JVM starts without a cache that does not fit its collector, heap or classes.
if [[ -f ${LOCKSTEP_AOT_CACHE:-} && $command != prepare ]]; then
  java_options+=("-XX:AOTCache=$LOCKSTEP_AOT_CACHE" '-Xlog:aot*=off' '-Xlog:cds*=off')
fi
case $command in
  catalog | store | node) java_options+=(-XX:+ExitOnOutOfMemoryError) ;;
  # A pause of the generator would count as the latency of its target.
  # So would the page faults of a heap that grows to its limit; see journal/volume-collapse.md.
  bench) java_options+=(-XX:+UseZGC -XX:ZCollectionIntervalMinor=2 -XX:ZCollectionIntervalMajor=15 -XX:MaxTenuringThreshold=1) ;;
  cluster | sql | log | '' | -*) java_options+=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC) ;;
esac
# Less inlining halves C2's work, with which a new process competes; see journal/cold-start-capacity.md.
if [[ $command =~ ^(node|store|catalog|bench)$ ]]; then
  java_options+=(-XX:InlineSmallCode=1000 -XX:MaxInlineLevel=7 -XX:FreqInlineSize=120)
fi
# Short pauses and few page faults; see journal/node-runtime.md.
if [[ $command == node ]]; then
  # A larger heap would lose compressed pointers.
  java_options+=(-XX:MaxRAMPercentage=37.5 -XX:ErgoHeapSizeLimit=30g)
  java_options+=(-XX:MaxHeapFreeRatio=100 -XX:MaxTenuringThreshold=1)
  if prefers_zgc "$@"; then
    # Without the interval, even a light load makes the whole heap resident.
    java_options+=(-XX:+UseZGC -XX:-ZUncommit -XX:ZCollectionIntervalMinor=8)
  else
    java_options+=(-XX:+UseG1GC -XX:InitialRAMPercentage=25 -XX:MaxGCPauseMillis=20)
    # On one core, a remark pause takes 50 to 100 ms, and a young pause 10 ms whatever it copies. So
    # both must be rare. In the default regions, each array of 512 KiB would start a marking cycle.
    # See journal/resident-views.md.
    if [[ $(get_duties "$@") == *query* ]] && (($(nproc) < 4)) && [[ ! $* =~ -Xmx ]]; then
      java_options+=(-XX:G1HeapRegionSize=8m -XX:InitialRAMPercentage=37.5 -XX:-G1UseAdaptiveIHOP)
      java_options+=(-XX:InitiatingHeapOccupancyPercent=60 -XX:+UnlockExperimentalVMOptions)
      java_options+=(-XX:G1NewSizePercent=20 -XX:G1MaxNewSizePercent=25)
    fi
    # A busy sequencer always misses that goal, so G1 would keep the minimum of 5%, and copy most
    # manifests before they are superseded. See journal/commit-pipeline.md.
    if [[ $(get_duties "$@") =~ ^,?sequencer$ ]]; then
      java_options+=(-XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=25)
    fi
  fi
  if [[ $OSTYPE == linux* ]]; then
    java_options+=(-XX:+UseTransparentHugePages -XX:TrimNativeHeapInterval=60000)
  fi
fi
# The JVM decodes arguments and file names by the locale, which is ASCII if none is set.
exec env LC_ALL=C.UTF-8 "$java" "${java_options[@]}" "$@"
