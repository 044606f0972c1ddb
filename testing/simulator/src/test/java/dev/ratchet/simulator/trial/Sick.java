package dev.ratchet.simulator.trial;
import static dev.ratchet.simulator.world.Scheduler.*;
import dev.ratchet.simulator.world.*;
public class Sick { public static void main(String[] a){
 for(String sh:a[0].split(",")) for(String who:new String[]{"root","leaf"}) for(String f:a[1].split(",")){
  int n=Integer.parseInt(sh.split("x")[0]), sites=Integer.parseInt(sh.split("x")[1]);
  ReadSite s=new ReadSite(new BusyCluster.Shape(n*sites,sites,sites,6,200,16,Integer.getInteger("seed",1)),500);
  Machine v=who.equals("root")?s.servers.getFirst():s.servers.getLast();
  s.cluster.run(SECOND); StringBuilder o=new StringBuilder("%s %s %-9s %-6s calm %4.0f |".formatted(sh,who,f,System.getProperty("name"),s.writeMillis(x->x!=v,.99)));
  int p=Integer.parseInt(f.replaceAll("\\D",""));
  if(f.startsWith("run")) v.starve(p); else if(f.startsWith("loss")) v.losePackets(p); else if(f.startsWith("steal")) s.steal(v,p/100.0); else {v.pause(); s.cluster.world.scheduler.after(p*SECOND,v::resume);}
  for(int w:new int[]{4,3,6}){ s.beginTiming(); s.cluster.run(w*SECOND); o.append(" %5.0f".formatted(s.writeMillis(x->x!=v,.99))); }
  o.append(" | own reads p50 %.1f p90 %.1f slow %s".formatted(s.readMillis(v::equals,.5),s.readMillis(v::equals,.9),v.replica().lags(true)));
  System.out.println(o);
 }}}
