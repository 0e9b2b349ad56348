// As much of Unity's interface as the sample uses, so that it can be compiled.
namespace UnityEngine
{
    public class MonoBehaviour { public Transform transform; }
    public class Transform { public Vector3 position; }
    public struct Vector3 { public Vector3(float x, float y, float z) { } }
    public enum KeyCode { Space }
    public static class Time { public static float deltaTime => 0; }

    public static class Input
    {
        public static bool GetKeyDown(KeyCode key) => false;
        public static float GetAxis(string name) => 0;
    }

    public static class Debug
    {
        public static void Log(object message) { }
        public static void LogWarning(object message) { }
    }
}
